# Faults and overrides that cost only when they apply

## Problem

Version 0.2.0 enumerated every occurrence of every fault, with its nodes, when a process started, and refused a fault
above 10,000,000 occurrences times nodes. Every query scanned all faults or overrides. The live engine paid this in each
node.

## Design

A schedule keeps only its entries. The faults of a slot are resolved on the first query and cached for 32 slots. A random
selection is drawn only by a process that needs it, and consecutive slots share it. The list of all faults is scanned
once in 256 slots. An interval tree was considered, but it cannot skip a fault that repeats over the whole run.

Node actions come from a cursor that compares the faults in effect before and after each change. A stateless query was
considered first, but the disk mode of a restart depends on the whole outage, so it would have to walk back through it.

Three things had relied on knowing the future:

| What | Now |
|---|---|
| The virtual disk dropped unsynced writes at the crash, by the mode of the later restart | It decides at the restart |
| A node's backlog of work ends at its next crash | Actions are loaded one slot ahead, and further when a backlog passes that |
| A random group could collide with a later group's indices, in any repetition | Indices are assigned first, so no draw can be invalid |

Draws are unchanged. On 120 fuzz regressions, fault labels and counts of down validators equalled those of 0.2.0 in 118.
The other two differ by one down validator under `disk-full`, which stops a node only at its next write.

Overrides are a range map, and a mixture is a binary search over cumulative weights.

## Measurements

CPU time on one thread of the virtual engine, with 50,000 slots scheduled and the run interrupted after 4 s. One run
each on a loaded machine, on which the first row varied from 0.43 to 0.63 ms. The first six rows have 16 validators and
50 kB payloads, the others 1,000 validators.

| Scenario | Start, 0.2.0 | Now | A slot, 0.2.0 | Now |
|---|---|---|---|---|
| No faults | 0.00 s | 0.01 s | 0.43 ms | 0.57 ms |
| 50,000 `prover.overrides` | 0.24 s, 71 MB | 0.46 s, 112 MB | 5.98 ms | 0.48 ms |
| A mixture of 50,000 costs | 0.79 s, 59 MB | 0.51 s, 112 MB | 2.81 ms | 0.44 ms |
| 10,000 faults of one slot each | 0.31 s, 24 MB | 0.17 s, 41 MB | 1.60 ms | 0.56 ms |
| 10,000 faults with different periods | 0.98 s, 28 MB | 0.21 s, 51 MB | 1.92 ms | 0.43 ms |
| Four lists of 25,000 slots | 0.06 s, 39 MB | 0.05 s, 27 MB | 0.53 ms | 0.67 ms |
| 10,000 crashes of a random 10% | 1.29 s, 176 MB | 0.20 s, 47 MB | | |
| Ten crashes of 100 random validators in every second slot | 14.5 s, 2,700 MB | 0.01 s, 30 MB | | |
| A partition that moves every four slots | Refused | 0.02 s, 42 MB | | |

A long file now starts more slowly, partly because the command parses it once more to refuse one without keys.

Indexing did not help a live node's start: with 50,000 overrides each parsed them all, and held 39 MB instead of 6.7 MB,
which would be 33 GB more at 1,040 nodes. Validators now drop those tables from the text before parsing, and hold 9.3 MB.
A node still holds 16 MB with 10,000 faults. The preflight's 16 bytes for each byte of text is an estimate from these.

## Selections and large scenarios in 0.6.0

A fault, group, strategy or link override whose shares all round down to no node is an error. So is such a share of `recipients`; write
`recipients = 0` to select none. The selections `"random:0"` and `"0%"` turn a fault off, as does a `loss` of 0%, and the results then do not name it.

| Selector | Nodes |
|---|---|
| `"proposer"`, `"next-proposer"` | In each slot of a fault, the scheduled proposer of that slot or of the next. Each slot is then an occurrence with its own `offset` and `duration`. In `groups`, the proposer leaves any other group. Traces and `network.overrides` hold for the whole run, and refuse these two. |

The first seven need `validators`, `builders` or both. `disk` is, from least to most damaging: `keep` (default),
`drop-unsynced`, `stale`, `corrupt`, `empty`. Overlapping crashes merge and take the most damaging mode; overlapping
offsets and delays add up.

Unlisted nodes form one more group, the last. A share or a random selection takes nodes that earlier groups left and
that no group lists by index. It is an error if too few are left in any repetition.
`one_way = true` affects only messages from a group to later groups. Without `groups`, `delay` and `loss` affect every
message.

A scenario has at most 10,000 faults. Occurrences, slot lists and overrides have no limit: a fault's nodes are drawn when
its slot comes, and overrides are indexed. What still costs:

- The start parses the file once in each process. On the live engine a node holds about 16 bytes for each byte of it,
  which the preflight counts. Validators skip the `payload` and `prover` overrides, and the rows of a workload file.
- A slot's cost grows with the faults that apply in that slot, and a message's with the network faults in effect.
- `resume` goes through the node faults of the slots that have passed.
