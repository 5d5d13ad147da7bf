# A full mempool dropped accepted transfers

An independent test of the clients, by a model, found it. One client sent 26,000 consecutive nonces across 25 no-ops. All got
202, and 10,000 executed. The later ones then filled every builder's pool behind the gap, and no transfer of any account executed.

## Cause

The pool ignored a transfer at 10,000 entries, whether or not any entry could execute. The API answered 202 as soon as the input was
queued, and took `pending` from a list of its own.

## Fix

The builder and its API share one `TransferPool`. The API inserts the transfer itself and answers `503 overloaded` if the pool refuses it.

- Blocked transfers do not count against executable ones, and each sender may always have 16 executable ones.
- An executable transfer never expires. A resubmission renews a blocked one, and makes this builder forward it.
- The limit for forwarded transfers is twice that for clients, so that pools which differ slightly still take each other's transfers.

| Option | Verdict |
|---|---|
| Evict a blocked transfer for an executable one | Not built. The evicted one got 202, and becomes executable when its gap is filled. |
| Ask the event loop for each POST and GET | Not built. Each answer would wait for a grant of the clock. |
| One pool behind a mutex | Chosen. It is the only state of the core that an engine changes outside `handle_input`. The virtual engine does not. |

One eviction remains, to bound memory. A replacement that spends a sender's balance blocks that sender's later transfers, and beyond
20,000 blocked transfers the pool drops them.

**Elsewhere.** An expired transfer, and one that a restart has lost, are no longer reported as pending, because only the pool is asked.

## Tests

`transfers.rs` in the core's protocol tests, and `pool_of_the_builder_decides_admission_and_status_of_a_transfer`. They use the new pool, so they
were not run without the fix, but the mutant `executable-transfers` restores the single limit. With the finder's script, 26,000 of 26,000 accepted transfers execute, and so does that of the other account.

## Cost

A client must retry after 503. A builder remembers the ids of its last 65,536 removed transfers, about 3 MB, and visits its pool once for each saved state.
