# Sweeps, the report and the studies

All timings are from a 32-core machine that other builds and runs kept at a load average of 60 to 600.

## How the page is drawn

The problem: 50,000 slots make a 21 MB `slots.csv`, and the page must open quickly from a file, zoom to one slot, and give
figures that can go into a paper.

| Option | For | Against |
|---|---|---|
| plotters, SVG from Rust | No script needed | Zoom, the live page and a sweep's choice of axes would need a second drawing layer in the browser |
| uPlot | Small and fast | Canvas only, so no vector download |
| Observable Plot on d3 (chosen) | SVG, facets, error bars; d3 adds the brush and CSV | 490 kB in every report; one DOM node a mark |

Only the last was built; the others were rejected on paper. Two things keep the DOM small. Plots by slot use at most 500
bins of the visible range, and the scatter plots draw one dot for each 2-pixel cell. Plot's legends are HTML and would be
missing from a downloaded SVG, so the page draws its own inside the SVG.

The rows are embedded by column, with hashes cut to eight digits, as JSON in gzip in base64. Base64 also means that no text
of a user is ever parsed as markup.

| 50,000 slots (40 validators; a row's size does not depend on the count) | Measured |
|---|---|
| `report.html` | 6.2 MB, against 21.1 MB of CSV |
| `slotsim report` | 1.2 s of CPU time |
| Load until the first frame with all plots, headless Chromium without GPU | 1.2 to 2.1 s in six loads at a load average of 180 to 640; 0.6 s in one load with 250 bins, when the machine was less busy |

Found only in screenshots: at 50,000 slots the fault lanes were blank. Plot takes numbers between 0 and 1 as literal
opacities and ignored the scale that was meant to make 1 slot in 200 visible. The page now applies the scale itself. Axis
labels also lost their descenders, which hid the underscore in `observation_deadline`.

## The live page

The server reads the run directory, as `slotsim report` does, so it shares nothing with the checker but one flag. Reading
and encoding 50,000 rows takes a second, which at one poll a second would take a core from a run whose validity depends
on host delay. The response is therefore reused for 20 times as long as it took to build.

## Sweeps

- Run directories are the only record of progress, and each run has a `flock`. There is no queue file to corrupt, and a
  killed process needs no clean-up. Shares are fixed strides, so they do not rely on locks working between machines, except
  while the manifest and tables are written.
- The default directory is named by a hash of the grid, not numbered. Otherwise repeating an interrupted command, or starting
  it as a job array, would begin a new sweep each time.
- The studies needed values that set several keys, such as a prover with its cost and proof size. TOML tables can do that only
  within one section, and make unreadable labels. Hence `NAME(KEY=VALUE,...)`.
- 18 runs of 2,000 standard slots took 57 s, and 548 core-seconds: 15 ms a slot. The machine was busy, and 18 runs use 18 cores.

## What the studies found in the simulator

These are from the first studies, at commit 3787939.

1. `view-merge-unsigned` lost 16.7% of the slots under an even split with no delay at all, and the same with 400 ms. Builders
   followed their frozen view, which is right for the other rules but leaves out this rule's merge. With builders carrying any
   proof they have, it loses 0% up to 200 ms and 16.7% at 400 ms.
2. The first delay fault favoured the default. It ended at the bid cutoff, so that bids could pass, and retried observations
   passed too: 400 ms and 600 ms gave the same 5.8 to 5.9% of lost slots, and 200 ms gave none. With the path from
   validators to builders delayed until the end of the slot, the default loses 25% from 100 ms on. Two equal results for
   different delays were the clue.
3. With `whole` gossip and 16 MB payloads, 2 of 9 runs reported a violation of availability: a client's retrieval failed on
   saturated links while every node was up. The checker now counts that as impaired communication
   ([fuzzing.md](fuzzing.md)).

A wrong guess: that a deadline after the bid cutoff (90%) would lose many slots. Builders bid again when evidence arrives,
and no slot is lost up to 95%.

The figures now in `docs/guides/studies.md` were simulated at commit 8c7b4cd, and their intervals computed at 9dd9260. Study 2 needed a new
delay. Its two windows followed the old path of evidence, from validators to builders; evidence now goes to the proposer, which waits into
the next slot, so retries would have escaped them. One delay on every message favours no rule. It ends at 125 ms, because the block itself
then needs 280 of the 300 ms before the prevote deadline. Such a slot takes about six times as long to simulate, so the runs are half as long.

## Identity, size and resubmission of a sweep

- A sweep compared program versions, so after an edit and a rebuild it printed the old figures. A build is now the BLAKE3 hash
  of `/proc/self/exe`. A hash of the sources from a build script would miss the compiler, its flags and the dependencies,
  and a commit would miss uncommitted edits. Each run's manifest has the hash too, because `resume` by another build can
  finish a run inside a sweep.
- A run of 10 slots took 619 kB, of which 566 kB were its report, nearly all of it the chart library. The reports of a sweep now
  load one shared script, and such a run takes 71 kB: 0.71 GB for 10,000. Writing no report for each run would save 10 kB
  more, and break the links of the sweep's page.
- The disk estimate comes from runs of `standard` with 10, 140 and 1,040 nodes. Their evidence took 1.1, 1.7 and 2.4 kB a slot,
  the two tables 0.8 kB and the report 0.1 kB; the summary stays below 50 kB.
- Slurm tells a task the count, the lowest and highest id and the step of its array, so `--array=3,5` looks like a new array of
  two. The sweep now records the first array. Letting every task take any unlocked run would need no record, but it would rest on
  `flock` between machines for every run, and a task's exit status would no longer describe a known set of runs.
  [That later became the design](interrupted-studies.md#job-arrays).

## Runs that have not ended

The page read only `summary.json` and `slots.csv`. A killed run has no summary, a stalled run writes no rows, and a row is final
three slots after its first save. All three gaps are in the evidence, which is flushed every slot.

- For a killed run the report replays the evidence through the checker.
- The live page could do the same, but a page opened late would verify every signature again, on the host whose delay decides
  the run's validity. It gets a copy of the running checker's findings instead, and reads only the new frames for the faults
  and the times to save.
- A page could miss the final result for two reasons. A hidden tab's timers are slowed far below the three seconds for which the
  server waits, so the server now paces the polls. And a response that arrived during a drag was dropped; it is now drawn later.
