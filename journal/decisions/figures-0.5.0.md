# The manual's figures for 0.5.0

A model reran them with release builds, and the examples and tests with the dev profile. The manual's studies are from [a second rerun](#the-second-rerun-of-the-studies).
In the first, study 2 and the overload experiment were from commit 11f6d58, and everything else from 8c97284. Eight of the earlier runs, at least one from each other study, have the same digest on 11f6d58, and the comparisons with
real networks are equal. In study 2, only 12 runs of `frozen-only` differ between the two commits.

## What was rerun

| Figures | What moved since 0.4.0 |
|---|---|
| Study 1 and its sensitivity table. The `ideal` column ran only at the two deadlines that it shows. | At most 0.2 points |
| Study 2 | `frozen-only` no longer drops timely proofs, which it did in up to 17% of the slots. `view-merge` still loses no slot. The text now counts the attacks that miss. |
| Study 3 | Traffic rose by 93 kB a node and slot, or by half under `sampling` at 2 MB. That matches a coded snapshot every 16 slots, which follows from the study's `payload.max_size`. Under `whole`, the p99 of 16 MB rose by 7%. |
| Studies 4 and 5 | Two limits of intervals, by 0.1 points |
| Overload at 2 MB | Of 30 attacks, 13 make a no-op under `view-merge` instead of 8 or 9, and all under `committee` instead of 23 or 27. The late proof is on time for about a fifth fewer validators, probably because they pace its forwards (A6). |
| Overload at 6 MB | The overload alone lost a slot, so the conclusion changed. That is no regression: over seeds 101 to 110 it loses one slot, as do both causes, and on 0.4.0 it loses one with seed 110. Both causes make 17 no-ops instead of 7. |
| The model against the 18 recorded real networks | 7 of 72 figures miss by over 20%, instead of 5; see below |
| Mainnet's table, and the costs of slow start | At most 2 ms, and one no-op |
| Both engines at 30 validators | Proofs under `whole` and payloads under packet loss arrive earlier on both |
| The cost of snapshots | 1.2% of the bytes and 1.6% of the messages, instead of 0.5% and 0.6%, at half the interval |
| Rates of repair | The table was older than 0.4.0, which gives the same lower rates with 7 validators and with a second third down. The earlier time of that outage is unknown, so the row now states one. |
| The examples `successors` and `calibrate`, the model checks, and steps 2 to 4 of the tutorial | Nothing in the text |

The nine plots of the studies, the tutorial's plot and the picture of the report are new.

Both new misses against real networks are proof times of `54-bbr-whole-1MB`. Over ten seeds its p50 is 10 to 21% too early, against 0 to 7% on 0.4.0. Commit d7211fa has
the same shift, so the fix of BBR did not cause it. The recorded nodes did not pace their forwards (A6), which is the likely cause, but we did not confirm that.
[A later fix of BBR](../bugs/gossip-and-links/link-bbr-zero-sample-stalls-connection.md) brought both within 20%, and the manual has its figures.

The first run of study 2 found that [a lower bid could beat a held one](../bugs/protocol/rules-held-noop-bids-let-late-proof-win.md).

## The second rerun of the studies

The protocol and the percentiles were fixed after the first rerun, so a model ran every command of `docs/guides/studies.md` again on dccade8, with all
points and seeds. The exception is the `ideal` column of study 1, which again ran only at 75% and 95%. No conclusion changed.

| Figures | What moved since the manual last gave them |
|---|---|
| Study 1 | Nothing in its table or plots. Two cells of the sensitivity table moved by 0.1 points. |
| Study 2 | Nothing in its table or text. One plotted point moved: the late proofs that `frozen-only` accepts in `split 0%` at 125 ms. |
| Study 3 | Under `whole`, the p99 is 1,269 ms instead of 1,240 at 8 MB, and 2,621 instead of 2,655 at 16 MB. Its traffic moved by at most 0.4%, and its proven blocks by at most 2 points. Six points of `sampling` left the plot of the p99, which had covered only the validators with an arrival. |
| Studies 4 and 5 | Nothing |
| Overload at 2 and 6 MB, and seeds 104 to 110 | Nothing. The text now says that 23 of 30 attacks miss without the overload at 6 MB. |

Both plots of study 3 and the plot of accepted late proofs were exported again. The new exports of the other six differ only in the build's id, so the files were kept.

On 4d3d90e, which counts late releases in the percentiles, all of study 3 ran once more and gave the same means and intervals. Twelve runs, at least one from each study,
have the same digest and rows on both commits.

On 33a28a2, all eight commands of the guide ran again, without the `ideal` column, the variants of the sensitivity table and seeds 104 to 110. Of the outcomes in the guide's tables, only
those of `whole` at 8 and 16 MB in study 3 moved: 51% of honest blocks of 16 MB are proven instead of 39%. That table and both of its plots are from this run.

## What was not rerun

- Runs on real networks and on several machines, wall-clock speeds, the API's download times, and the CPU times of `cubic` and `bbr`.
- The comparison of the engines at 1,000 validators, for lack of time. Its table names its version.
- The coverage of the intervals, whose method and test are unchanged.
- The example commands of the guides to sweeps and searches, and the tutorial's added rule.
