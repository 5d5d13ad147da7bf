# A replaced transfer got 404 once a run had executed 32,768 transfers

**Found by.** An independent test of the clients, by a model.

**Symptom.** A builder answered 404 instead of 409 for a transfer that it had read from the input log after its nonce was used, as it does
for all of them after a restart.

**Cause.** Such a transfer has no receipt, and the pool could not tell whether it was replaced or had executed long ago. It forgot the
transfer.

**Fix.** The pool remembers the slot by which it has forgotten a transfer. While the state has a receipt from before that slot, an unknown
id is searched in the input log. Every client transfer that executes comes from that log, so a transfer is replaced exactly if another
logged one with its sender and nonce has a receipt. Waiting requests share a search.

**Also.** The entry's logged time would give only a lower bound for the slot of execution. A transfer that had waited long for its nonce
would still get 404, and so would one under a clock offset.

**Test.** `transfer_of_the_input_log_is_replaced_while_its_replacement_has_a_receipt` failed with the search disabled. It also requires 404
for a transfer whose own receipt has expired. The finder's script passes.

**Cost.** Such a 404 or 409 reads the input log up to twice, on one thread. That was not timed on a large log.
