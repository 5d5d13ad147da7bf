# Bugs: transfers

- [A forward clock step made a builder drop its blocked transfers](api-clock-step-drops-blocked-transfers.md)
- [An expired transfer stayed on the other builders](api-dropped-transfer-still-executes.md)
- [A transfer with a high nonce starved](api-high-nonce-transfer-starves.md)
- [A paused builder kept a blocked transfer beyond its expiry](api-paused-builder-keeps-expired-transfer.md)
- [A retransmission that was queued during a pause revived an expired transfer](api-queued-retransmission-revives-expired-transfer.md)
- [A replaced transfer stayed pending](api-replaced-transfer-stays-pending.md)
- [Retransmitted transfers overflowed a builder's send queue](api-transfer-retransmission-invalidates-wall-run.md)
- [Transfers that arrived while the clock waited made an unmarked slot a no-op](api-transfers-in-stall-change-outcome.md)
- [With over 100 builders, a builder accepted fewer than 500 transfers a second](barrier-interval-limits-transfer-rate.md)
- [The pool treated a second transfer with the same nonce as blocked](clients-conflicting-transfer-dropped.md)
- [An executed transfer was reported as replaced](clients-executed-transfer-409.md)
- [Transfers still changed rows if a builder and its twin built on one state](clients-fork-twin-lacks-transfers.md)
- [A full mempool dropped accepted transfers](clients-full-mempool.md)
- [About 100 transfers a second nearly stopped a run on 16 hosts with slow disks](clients-input-fsync-stalls-clock.md)
- [One transfer made replays differ under a `fork` fault](clients-one-transfer-breaks-replay.md)
- [A pending transfer was reported as unknown](clients-pending-transfer-404.md)
- [While the coordinator was silent, builders admitted transfers beyond every limit](clients-pool-limit-bypassed-during-outage.md)
- [A replaced transfer got 404 after 65,536 further replacements](clients-replaced-ids-overflow.md)
- [A replaced transfer got 404 once a run had executed 32,768 transfers](clients-replaced-transfer-404.md)
- [One sender's replacement made the pool drop other senders' transfers](clients-replacement-evicts-other-senders.md)
- [A slow disk froze a builder's accounts](clients-slow-disk-freezes-accounts.md)
- [Clients' transfers changed the rows of a run in which builders take part in a `fork`](clients-transfers-change-fork-rows.md)
- [A builder recovered later on the virtual engine if the payloads had no transfers](engines-differ-on-payloads-without-transfers.md)
- [One missing nonce blocked every account](history-nonce-gap-blocks-all-transfers.md)
- [A repeated submission of a pending transfer was refused](pending-transfer-refused.md)
- [A steady client got 76 transfers into a stall, and the manual said 50](stall-admits-76-transfers.md)
- [A client's transfer changed rows](transfer-decides-equal-roots.md)
- [A stall turned a steady client's transfers into a burst](verdicts-transfer-burst-in-stall-changes-outcome.md)
