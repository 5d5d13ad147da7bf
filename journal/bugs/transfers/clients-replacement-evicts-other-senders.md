# One sender's replacement made the pool drop other senders' transfers

**Found by.** An independent test of the clients, by a model. It is a regression of 5723bee.

**Symptom.** During a run of no-ops, three accounts each submitted 9,000 transfers for nonce 1, and then a costly replacement for nonce 0. The accepted transfer of
a fourth account answered 404, although nothing had executed. With eight accounts, 72,000 blocked transfers stayed in the pool.

**Cause.** The eviction stopped at a sender's last executable transfer, so that the excess was taken from later senders. Also, the first transfer of a nonce
determined the balance of the next, so that a replacement blocked transfers before it had executed.

**Fix.** The eviction skips executable transfers, so the sender that caused the excess always covers it. The cheapest transfer of a nonce determines the balance of the next.
A second test found that a cheaper replacement counted only from the next saved slot. It now counts at once, which
`cheaper_replacement_makes_the_next_nonce_executable_without_a_saved_slot` shows.

**Tests.** `executed_replacement_evicts_only_the_blocked_transfers_of_its_sender` and `pending_replacement_blocks_no_transfer`. Both fail without the fix.

**Cost.** A transfer that needs the cheapest of several alternatives counts against the limit on executable transfers.
