# A stall with proposed blocks had no bound on memory and CPU time

**Found by.** An independent test of research results, by a model.

**Symptom.** Under a lasting `delay` or `omit-proof`, a slot cost 5.5 times as much CPU time over 2,000 slots as over 250. Memory grew by nodes times slots.

**Cause.** Every node kept every uncertified block of the stall, and most inputs scanned them. A3 stops proposals only if observations are missing too.

**Fix.** Nodes drop an uncertified block 16 slots later, unless their view is `timely` (A9). In a long stall a builder publishes a proof only for a certified block (A8), so no further view is `timely`.

We rejected three other ways. Dropping `timely` blocks changes a frozen view and drops a timely proof if a hidden certificate appears. Proposing ever more rarely breaks the recovery within 5 slots.
Abandoning blocks by a quorum of observations needs locks that decrease.

**Where else.** A builder that ignored A8 could still add a block in each slot that it wins. No built-in fault does.

If prevotes pass and votes are lost, each block is certified and none can be dropped. [That kind](../protocol/rules-lost-votes-exhaust-memory.md) has its own fix.

**Test.** `memory_and_disk_stay_bounded_through_2000_uncertified_blocks`, which the mutants `a8` and `a9` fail, and `timely_block_is_proven_if_its_certificate_appears_after_a_long_stall`, which `a9-timely` fails.
The script passes, with 2.8 ms a slot over 250 slots and 3.0 ms over 2,000.

**Cost.** The proof of the first block after a stall of over 16 slots waits for its certificate, and can then be late. The empty slots of such a stall have no proof times. The node store has version 3, for the entry that discards a block.
