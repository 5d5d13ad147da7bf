# Which known issues are limits or findings

**Problem.** Seven known issues of 0.5.0 were proposed as limits or research findings. A test that is expected to fail says nothing about the promises
in its run. A model that had not written the code checked each issue. It used the released binary, with and without the trigger, except for the
last two rows, which it checked with their tests.

## Confirmed

Each new test keeps the failure, the workload and the seed of the old one.

| Issue | Check | Old expectation, which failed | New expectation, besides the five promises |
|---|---|---|---|
| False observers and one slow validator cost a slot | The four cases leave 26 of 40 or 6 of 10 validators honest and inside the bound, which is Q - 1. Without either fault, that slot is not lost. | No stall or lost slot (four tests of `open_bugs.rs`) | `limits.rs`: slots 16 and 12 are empty with `evidence-late`, slots 18 and 13 are no-ops with `split-view`, and both controls pass. Only slots 16 and 13 [are still lost](../bugs/protocol/slow-relay-becomes-default-relay.md). |
| The published rule loses every second slot | Exactly slots 120, 122, ..., 140 are empty, and none under `view-merge`. That follows from a view that binds for one slot. The case has no Byzantine validator: the six slots in a row arose only from its list of excluded proposers. | No stall of six slots (`open_bugs.rs`) | `limits.rs`: exactly those slots, with `no-evidence` |
| `split-view` leaks through a mesh | 56 to 63 validators were timely instead of 20, and 51 instead of 50. Without skew and jitter every count is exact. Honest forwarding causes it, and the rows are true. | The exact count (two tests of `attacks.rs`) | A higher count, the miss in the summary, and the exact count in the control |
| Memory grows while certificates are delayed | 70 blocks of slots 2 to 395 were all saved in slot 401. See the figures below. | At most 50 unsaved blocks (`vote_stalls.rs`) | One block for every five to seven slots, all saved by slot 405 |
| A power loss under 0.3.0 leaves validity incomplete | No store holds an arrival time, so `holds` would be a guess. | Validity holds (`tests/cli/resume.rs`) | Validity is `incomplete`, the other four hold, and `resume` and `check` exit with 3. |
| Restarted builders do not serve a snapshot | With R = 60 and K = 30, snapshot 90 was certified in slot 95. Until then the validators kept the shards from slot 30 on. | Snapshot 60 is certified (`retention.rs`) | Snapshot 90 is certified, and deletion catches up. |

The last test uses the core's test cluster, which has no checker. It asserts equal and linked records, a shard of every retained proven payload on
every validator, and the recovery of builders with empty disks.

The five fuzz cases no longer pass through `check_case`. That function stopped at the lost slot, so it never made its later checks on them.

**Memory.** These are peaks of anonymous resident memory in MiB, as medians over 40 validators and 2 builders, from one live run each on the `fast` clock.
They include the catch-up after the stall. The control with 20 kB payloads was interrupted before its end.

| Payload | Validator: control, stall | Builder: control, stall |
|---|---|---|
| 20 kB | 12.5, 13.7 | 21.5, 30.0 |
| 500 kB | 16.2, 23.5 | 34.2, 46.8 |

That is 18 and 109 kB for each block on a validator, whose shards have 1.4 and 36 kB. Our first reading took these for the cost of a block.
A time series showed that most of the larger figure is a fixed cost, probably the payload cache: from slot 120 to 287, about 29 blocks added only 24 kB each.
The builders' peaks stopped growing by slot 165.

**Disk.** After one missed snapshot, shards go back 2K slots plus the time to certify the next one. An estimate of max(R, 2K) slots is therefore too low, and max(R, 3K) suffices.

## Check of the replaced tests

A second model, which had written neither the code nor the tests, compared the ten old tests with their replacements and ran those.

- Every replacement has the old faults, workload and seed. The five case files are unchanged.
- Nine assert the checker's verdicts and the behaviour in the table. The test of the snapshot has no checker, and asserts what is listed above.
- The five fuzz cases had lost their requirement of progress after the faults, so a chain that halted there would have passed the four of false observers.
  `limits.rs` now requires the last seven slots to be proven, every validator to vote in the last one, and every node to be ready. All cases pass.
- Those cases had also lost the fuzzer's checks of the other slots during the faults, of the last retrievals, and of a second run under a weaker rule.
  `cases_pass_every_check_of_the_fuzzer_outside_the_slot_of_their_limit` has restored them.
- The seed of `evidence-follows-proposal.toml` loses slot 16. About one seed in ten does, so a change of the protocol can move the loss to other seeds.
  Its test therefore tries that seed and then seeds 0 to 99, and shows the limit with the first that loses the slot.

## Refuted

A slow root of a stripe was thought to be outside the assumption of progress. It is not. In `slow-root-delays-stripe.toml`, four of six validators
are honest and inside the bound, which is Q. Slot 11 is also a no-op without the false observer, and with a crash of the root in place of its delay.

With six validators on `lan`, 200 kB payloads, a bound of 420 ms and 115 ms added to each hop, one crashed validator made 70 of 800 slots
`payload-late` no-ops over 20 seeds. Without the crash there was none. With the default bound and 95 ms, runs of 200 slots with 6, 16 and 100 validators had none either.
The issue stays open, and its test is still expected to fail.
