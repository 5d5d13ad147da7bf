# One missing nonce blocked every account

An independent test of clients' histories under failures, by a model, found it. After 10,000 transfers behind a gap, builders dropped
the missing nonce and every other transfer, and answered `pending`. [clients-full-mempool.md](clients-full-mempool.md) has the cause and the fix.

The test is `full_pool_of_blocked_transfers_admits_the_missing_nonce_and_other_senders`. With the finder's script both transfers now execute.
