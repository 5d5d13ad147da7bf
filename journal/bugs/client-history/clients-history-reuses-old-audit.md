# `slotsim-history` passed an unaudited session on the audit of an earlier one

An independent test of the clients, by a model, found it. After `record --final-slot 20`, a second `record --final-slot 80` into the same file exited
with 0, although the run was killed near slot 50 with a validator down. Version 0.4.0 has the bug too.

**Cause.** The checker took the last final audit of the whole file, and required nothing above its slot.

**Fix.** Only the last session's audit completes a history. Without one, availability and recovery are incomplete, and validity covers every slot
that a client received. The case above exits with 3.

**Elsewhere.** An audit also took in the answers of later sessions, so a node that was recovering after a `resume` could violate an interrupted
audit. An audit now ends with its session. A violation of recovery within that session stands until another audit replaces it.

**Cost.** A complete history becomes incomplete if a session without an audit is appended to it. The format is unchanged.

**Tests.** `audit_of_an_earlier_session_does_not_cover_the_last_session` and `lagging_node_violates_recovery_only_in_the_session_of_the_audit`
fail without the fix. `audit_of_the_last_session_covers_earlier_sessions` shows that a history of several sessions still passes.
