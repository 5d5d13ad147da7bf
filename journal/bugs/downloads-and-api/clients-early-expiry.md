# A payload got 410 before the slot that expires it was published

**Found by.** An independent test of the clients, by a model.

**Symptom.** A node answered `payload_expired`, and then reported a `saved_slot` by which the payload had not expired. A stopped coordinator
made that last.

**Cause.** `check_custody` read the node's own saved slot instead of the published one.

**Fix.** It reads the published progress, as the other handlers do.

**Also.** Two leads of the same test were bugs. A restarting node served a payload that had expired by the slots that it still lacked, and
now answers `not_ready`. `/certificate` returned the next certificate in the store, which could show unpublished records or continue at an
unsaved slot. It now answers `not_ready` until those are published.

**Test.** `payload_expires_only_by_a_published_slot`, `recovering_node_serves_no_payload_that_has_expired_by_the_published_slot` and
`certificate_shows_no_record_above_the_published_slot` failed without the fix. The finder's script passes.

**Cost.** A node that has missed the certificate of the latest published slot answers 503 for it until its next one is published.
