# An expired transfer stayed on the other builders

**Found by.** An independent test of clients, by a model.

**Symptom.** A builder answered 404 for a blocked transfer after 2,000 slots. Another builder still executed it later.

**Cause.** Each retransmission reset the age of the transfer on the receiving builder.

**Fix.** A forwarded transfer carries the slots since its latest submission, and the recipient keeps the lower of that age and its own.
All builders therefore drop it together, apart from the delay of the message. A first fix let only a client's submission reset the age.
The other builders then dropped a transfer that was submitted again too early, and the next retransmission gave it 2,000 more slots.

**Where else.** A builder that first got the transfer from a retransmission, as after a restart, also kept it for 2,000 slots from then.

**Tests.** `blocked_transfer_that_was_submitted_again_also_expires_on_the_other_builders` failed before, and now also requires that the transfer is not
dropped early. `blocked_transfer_also_expires_on_the_other_builders` and `builder_that_first_gets_a_retransmission_keeps_it_only_for_its_remaining_slots`
were not run without the fix. The script passes.

**Cost.** The message has 4 more bytes.
