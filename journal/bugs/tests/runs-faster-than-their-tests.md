# Two tests failed because runs had become faster

**`runs_quickstart_by_default`.** The run took 1.3 s, and its summary stated a CPU time of 0. The agent took its first measurement with its periodic report,
so a short run had only one. It now takes the first as soon as the first slot has ended.

**`random_failures_on_six_hosts_change_no_row`.** Its 14 failures used more than its 450 slots, so the last could not be injected. More slots now pass while the
trial waits for nodes to be ready, probably. Both tests of random failures have 900 slots, with the same seeds, failures and expectations. No other model has checked that change.

That change was later checked and reverted. [Tests now hold the clock](../../decisions/clock-hold.md).
