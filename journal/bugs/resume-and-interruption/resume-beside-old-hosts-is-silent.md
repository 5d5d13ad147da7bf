# `resume` beside running hosts of 0.5.0 waited without a message

**Cause.** With the real 0.5.0, the warning about another version did come, but after 30 s. That delay is meant for hosts that have not started yet.

**Fix.** A host that accepts the connection and fails the handshake is reported after 3 s.

**Test.** `host_that_rejects_the_greeting_is_reported_before_one_that_does_not_listen`.
