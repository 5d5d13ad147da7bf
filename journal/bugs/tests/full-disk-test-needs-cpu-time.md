# `full_disk_stops_only_that_node` failed once under load

**Found by.** A run of the unoptimized tests on a loaded machine. Its output was lost.

**Cause.** Probably a lack of CPU time, which is the only way in which it could be made to fail. The test runs five node processes on the wall clock with slots of 400 ms, and
after the fault it needs all three remaining validators to meet their deadlines.

| Load, with the optimized test | Result |
|---|---|
| 20 copies at once on three cores | 60 of 60 passed, each within 3 s |
| 50 copies at once on one core | 34 of the first 36 that ended failed with "node 0 did not save slot 3" after 120 s |
| The same, but most copies were ended after about 40 s | The five that remained passed within 12 s |

Starved nodes thus save no slot, and continue as soon as they get a core. The wall clock does not wait for a slow node, so that is no bug of the product.

**Change.** The timeout of 120 s no longer counts an interval of 2 s in which the nodes' threads together waited for a core for half of that time.
The scenario, the slot length and the assertions are unchanged, and `killed_node_rejoins_with_the_same_records` shares the timeout.
Beside four busy loops of a higher priority that ran for 150 s on their core, the old test failed after 128 s, and the new one passed after 151 s.

**Limit.** The test still needs about a seventh of a core to end. Until it gets that, it waits.
