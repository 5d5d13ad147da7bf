# Virtual engine: segments of slots in parallel

## The problem

The 50,000 standard slots took about 245 s on 32 cores, only three times as fast as on one. Threads that divide the nodes wait for each other 560 times a slot, and
[cannot exceed 6.3 times](virtual-engine-windows.md#threads). The target was a quarter of that time, with results that are identical at any thread count.

Timing forgets the past: a cold start matches a long run after about 30 slots. Ids do not. A block's id covers its parent's certificate, and so the signer set of every earlier slot.

## Options

| Option | Result |
|---|---|
| Ids and roots that chain only two blocks deep | An earlier prototype. It needs one pass, but a wrong root heals, and the virtual chain stops being a hash chain. Rejected. |
| Predict the chain from the workload, and start each segment from it | Our first plan. It failed on reading `Header`: winners and outcomes are predictable, but signer sets are not. |
| One pass, with states compared up to a renaming, and renamed outputs | Not built. It would take about 1.45 units of work instead of 2.05. But the checker would then read values that no node computed, and a bug that depends on an id would make results depend on the threads. |
| **Two passes, and a comparison of bytes** | Chosen. Nothing but the speed depends on the renaming. |

## The design

1. A *draft* boots all nodes from genesis 56 slots before its first segment. It saves their state after each 128 slots.
2. The drafts' blocks are chained again, in order, behind the true chain. A hook in the loader gives each saved state those ids, roots and signatures.
3. The *final pass* runs each segment from that guess. The checker reads it only if the guess equals the end of the previous segment.
   That comparison covers the bytes of every machine and pending event, as a checkpoint saves them, and the whole chain.
4. After a wrong guess, the segment runs from the true state, and the later drafts are renamed again.

So every slot that the checker reads was simulated from the state of a sequential run, and every mutant behaves as it does there.

Clients retrieve old payloads, which changes the timing. The prototype made them retrieve only recent ones, which narrows the check of availability. A draft's disks instead hold
a *forecast* of each slot's payload length and outcome. The final pass reads the true chain.
`prover-killer` puts 1.7% of the proofs within 40 ms of the deadline, so the forecast simulates four slots around each such proof.

## State that remembered the distant past

We found these with a temporary derive macro that recorded the path of every field, and listed the paths that differed. At the deadline of every 128th slot, both engines now expire them.
Runs of under 128 slots keep every row.

| State | Expiry | Can it change a row? |
|---|---|---|
| The counter that orders simultaneous events | It restarts from the time. | Yes, by breaking ties differently |
| The sync's request id, which seeds the choice of peers | It jumps to a value of the slot, if no sync runs. | Yes, by drawing other peers |
| The round trip of the latest download | It is forgotten, if no download runs. | Yes. The next download has the initial timeout. |
| Idle connections and their order | They are swept and sorted. | Slightly, through the phase of their idle timers |
| Blocks without a proof, late votes, the latest own proposal, proof broadcasts | Dropped after 16 slots | Only for a proof that is over 16 slots late, or a clock that steps back that far |
| Timer ids, the journal's write count, ended bursts, stale attestations and evidence, timed-out sync requests | Reset | No |
| A builder's open snapshots, which span 4,096 slots | None. They follow from the chain, so the renaming derives them. | |

## Wrong guesses

- We expected that ties would need a new seed in every slot. Once in 128 slots is enough.
- The first renaming missed a lazily combined signature, verification hints, a commitment prefix in a timer, a block that a fast clock proposes before the boundary,
  and payloads that a builder built on another state than its header names. Each cost only rejections, and the digest was right from the first run.
- At 100 validators 57 of 59 guesses were right, and at 1,000 a third were wrong. One unanswered sync request stayed in three nodes for ever.
  A field that is wrong in one node of a thousand rejects every later draft.

## Measurements

The machine had a load average of 300 to 500 throughout, so its wall times say little.

| Run of `standard`, 50,000 slots, in memory | Digest | Guesses | CPU s | Wall s | Peak memory |
|---|---|---|---|---|---|
| One thread | 6615763f | | 914 | 1,694 | 176 MB |
| Segments on 32 threads, at a high priority | 6615763f | 378 of 383 right | 3,150 | 208 | 6.1 GB |

Both runs preceded the simulation of uncertain outcomes. The forecast then used a fixed threshold, which a run of 16 validators showed to be wrong in about 0.7% of the slots.
That probably caused the five rejections. Each stalls all threads for a segment, and discards up to 36 final passes.

We blamed the load for the 3,150 CPU seconds, until a profile showed two costs of our own.

| Cost | Share of the samples | Fix |
|---|---|---|
| A node that starts from genesis in a late slot reports an empty record for each earlier slot. | About 70% of the first 15 s of a run | Drafts report no records. |
| Threads in different slots evict each other from the fault schedule's cache of 32 slots. | 13% of a run of 50,000 slots | Each thread has its own schedule. |

After both fixes, the 50,000 slots took 117 s at a load average of 120, with 2,577 CPU seconds and 5.0 GB. 388 of 389 guesses were right.
That build has another digest, and we did not repeat the run on one thread with it.
A pass takes about 24 ms a slot on 32 threads, against 14 to 18 alone, probably because the threads share the L3 cache. Even on 32 idle cores those CPU seconds need 80 s, or a third of the
earlier time. **The target of a quarter is therefore probably missed.** The option with one pass is the remaining way to it.

With 1,000 validators and 8,400 slots, all 64 guesses are right since the forecast simulates uncertain outcomes.
With 7 validators and 8,400 slots, all 64 guesses are right without faults, under `sampling`, with a retention of 1,000 slots, and with proofs of 300 kB.
The run without faults at first rejected every guess: a validator kept its latest observation, which only faults replace.

## Limits

`whole` gossip, `cubic` and `bbr` keep windows and meshes for as long as they are used, so their states do not converge. Such a run gives up after two rejections in 64 segments.
A crashed node counts its restarts, and `[transactions]` and `protocol.noop_target` accumulate from genesis, so those runs do not try.
Many proofs near the deadline make the forecast wrong, and each retrieval of such a payload costs a rejection.

## On an idle machine

50,000 slots with output files, in three alternating runs on 32 cores: 1c8ea52a took 225, 217 and 233 s, and 8aecdd92 took 111, 115 and 120 s. That is 0.51 times as long,
against a target of 0.25. The runs used about 2,900 CPU-seconds and 4.9 GB, and accepted 388 of 389 guesses.

## Interleaved drafts

Those 2,900 CPU-seconds fill 32 cores for 90 s, so about 25 s were idle. We had not counted the checker, whose 15 to 22 s seemed to fit. A profile of the first 1,340 slots of a run on 8 threads showed otherwise.

| Part | Cost |
|---|---|
| The checker's thread | 1.0 ms a slot, or 5% of a pass, because it reads and frees what other threads wrote |
| The forecast | 1.5 ms a slot, on all threads |
| Saving, renaming and comparing states | No function among the first 40 |
| Warm-up slots | 3% of the drafts, by count |

Each thread began with one draft of 13 segments. They all ended together after half of the run, and until then the checker had almost nothing to read. In the second half,
32 threads finished segments faster than it read them. We could not time schedules on the loaded machine, so we compared them in a small queueing model, with task times that vary by up to 20%.
Its unit is one pass over a segment, about 3.3 s. The measured runs took 35 units.

| Checker's time for a segment | Drafts of 13 | The same with 64 final passes in flight | Lengths that rise to 6 and fall at the end |
|---|---|---|---|
| 0.04 | 30.6 | Not run | 29.2 |
| 0.05 | 34.0 | 34.0 | Not run |
| 0.055 | 35.9 | Not run | 29.6 |

We chose the last, although it has more than twice the warm-up slots. On 8 threads the model makes it 1 to 3% slower. A rejection costs about one unit, so we did not look for the cause of the single one.
The boundary check is unchanged. [The allocator and the other changes](virtual-engine-cpu-time.md) shorten both passes.

Two passes cannot take under 25 units on 32 threads. A quarter of 0.5.0's time is 56 s, and so needs under 17 ms a slot on each of 32 busy threads, with no idle time at all.

### Result: no measured gain

| 50,000 slots on 32 idle cores | Wall s | CPU s | Cores in use | Peak memory | Guesses |
|---|---|---|---|---|---|
| 8aecdd92, before | 111, 115, 120 | About 2,900 | 25 | 4.9 GB | 388 of 389 right |
| b576393d, on another machine of the same kind | 113, 110, 131 | 3,238, 3,128, 3,620 | 28 to 29 | 3.3 to 3.9 GB | All 389 right |

The two commits were not run alternately, and other tenants took 82 CPU-seconds of the last run. **The time is still about half that of 0.5.0, and the target of a quarter is missed.**

The schedule did fill the idle time, but a pass became dearer: about 29 ms a slot, against 13 on one thread. We had predicted 80 s. The model's error is probably its constant task time:
if the shared cache and memory are the limit, or two virtual cores share a physical one, each further busy thread slows the others. We did not confirm that.
We kept the schedule for its lower memory. The next steps are to time 16 and 24 threads, and then either smaller nodes or the option with one pass.
