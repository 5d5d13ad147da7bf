# Statements of the manual that the program contradicted

**Found by.** An independent test of the manual, by a model.

**Cause.** The sentences were stronger than the program, and no test compares the two.

| Statement | Correction |
|---|---|
| An empty `[trace]` traces everything. | It covers the true time of the scenario's slots, so the first and last slot of a live run are explained in part. |
| `quickstart` has each builder fault. | It has nine of the eleven kinds. |
| In `gossip-overload`, a split view can cost a slot. | The study does not show that, so the description names only what happens. |
| `validators.count` scales every built-in scenario. | `third-down` needs 4 validators. |

The same test found two statements in the README and the changelog: not every known issue had its test, and a copy of `load_sweep.py` needs an update.

**Test and cost.** None, because only text changed.
