# A transfer with a high nonce starved

**Found by.** An independent test of the fixes for clients, by a model.

**Symptom.** An accepted transfer with nonce 100 was still pending after 22,000 others had executed.

**Cause.** A builder sorted all senders' transfers by their absolute nonce, and cut the list.

**Fix.** It sorts by the distance from each sender's next nonce, and breaks ties by a hash of the sender and the state.

**Tests.** `sender_with_a_high_nonce_precedes_the_second_transfer_of_another`. The finder's script passes.

**Cost.** None.
