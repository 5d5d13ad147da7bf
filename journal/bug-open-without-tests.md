# Open bugs that have no test

Independent tests by models found these on 55fae47, except the last. The causes come from reading the code. No fix was completed.

| Bug | How it showed | Cause |
|---|---|---|
| Hosts rejoin without stores | Four hosts restarted 1 s apart without `nodes/*/data`, and proven slots became empty. | `check_rejoin` counts every answering peer as having its data. |
| A run directory of another continuation | A backup was resumed twice. One run directory with the other's hosts gave false violations. | Only each store's last 8 slots are compared, and none beside running hosts. |
| The last slot of a pause | A validator was killed in a pause of slots 10 to 20. The unmarked slot 20 was proven instead of a no-op. | `update_failures` continues the marks at the current slot, not the first unsaved one. |
| A lost host under `skip-absent` | Slots 11 to 15 were marked, and slot 16 had another proposer. | The first slot in which the moved validators sign selects a proposer two slots later. |
| A long fsync | A restarted validator's fsync took 60 s in slot 28 of 30, and recovery was violated. | Only the fault's own slots count as impaired. |
| Footers | They were simulated as blocks, or became a region. | A leading digit counts as a row number, a data label splits the compared rows, and `Max` is no aggregate label. |
| `explain` | Under a delay of 3,700 ms it listed a transit time of 108 ms. | A copy from before the selected slots is paired with a later send. The tests of c801371 are less strict than the one that they replaced. |
| A flaky test | In one CI run, `resume` got other ports. | The ports are free for a moment, in which a concurrent test probably took them. CI now runs that test alone. |
