# A retransmission that was queued during a pause revived an expired transfer

**Found by.** An independent test of the HTTP API, by a model.

**Symptom.** One builder answered `not_found` for a blocked transfer. Another executed it after a pause of 450 slots.

**Cause.** The paused builder added the pause to the age of the queued retransmission, but still inserted it. A queued lower nonce made it executable before the next deadline could drop it.

**Fix.** The builder ignores a retransmission whose age crosses the limit when the pause is added. A refusal in the pool would depend on the order of the two messages.

**Where else.** A retransmission that was sent above the limit is of an executable transfer, and is still accepted. The pool's own transfers expire before any message is handled.

**Test.** `retransmission_that_may_have_expired_during_a_pause_is_ignored` covers both orders, and fails without the fix. The script passed 5 of 5 times.

**Cost.** If the transfer is still pending at its sender, this builder gets it only with the next retransmission.
