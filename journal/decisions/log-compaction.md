# A snapshot replaces the old entries of the replicated log

**Problem.** Each process kept every bound, input and read barrier in memory and in `supervisor.log`. The consensus library kept them too, and a set held the id of each input.

| Option | Result |
|---|---|
| Keep the inputs in the snapshot. | Simple, but transfers are nearly all of the bytes. |
| Use `inputs.bin` as the archive. | It is derived and has other entries, and an old host's copy would need a second way to catch up. |
| Begin a generation to drop the library's entries. | Every generation now costs a replay. |
| **Move the inputs to an archive beside the log.** | Chosen, and the only one that was built. A peer fetches it with the snapshot. |

Each process compacts by itself, one second behind. The log stores the archive's checksum, so a log beside an old or damaged archive counts as empty.

OmniPaxos trims what all voters have *accepted*, but synchronizes a voter from what that has *decided*. With its default, the simulation hits an underflow in the library.
Each message therefore carries the sender's decided count.

## Measurements

Three hosts and a coordinator ran in one test process and committed inputs of 1 kB, each with a request for a bound. Compaction was off and on alternately, three times each, in the dev profile on a loaded machine.

| Inputs | Compaction | Memory of all four (MB) | One `supervisor.log` (MB) | Restart of all four (s) |
|---|---|---|---|---|
| 5,000 | Off | 30, 31, 31 | 5.2 | 0.48, 0.23, 0.27 |
| 5,000 | On | 37, 38, 45 | At most 0.24 | 0.16, 0.12, 0.12 |
| 50,000 | Off | 233, 234, 233 | 52.6 | 2.01, 2.12, 2.23 |
| 50,000 | On | 47, 63, 71 | At most 0.05 | 1.03, 1.11, 1.11 |

**What still grows.** The archive has every input, which was 51 MB here. A new process reads it whole, and the drivers keep their own copy of the input log in memory.
The lineage grows with each recovery. On the wall clock, the library keeps its entries while a voter is silent.
