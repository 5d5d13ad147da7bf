# An expired transfer stayed on the other builders

**Found by.** An independent test of clients, by a model.

**Symptom.** A builder answered 404 for a blocked transfer after 2,000 slots. Another builder still executed it later.

**Cause.** Each retransmission reset the age of the transfer on the receiving builder.

**Fix.** Only a client's submission resets it.

**Where else.** **This remains open** for a transfer that was submitted again. The other builders drop it 2,000 slots after they first got it, and the next
retransmission gives it 2,000 more. An exact expiry needs the age in the message.
`blocked_transfer_that_was_submitted_again_also_expires_on_the_other_builders` is expected to fail.

**Test.** `blocked_transfer_also_expires_on_the_other_builders`, which was not run without the fix. The script passes.

**Cost.** None.
