# A live run counted traffic after the deadline toward the next slot

**Found by.** An independent test of the research commands, by a model, saw `messages` exceed a trace's sends by 1 to 3%.

**Symptom.** In a live `quickstart`, 21 of 22 rows differed from the trace, by up to 72 of 199 messages.

**Cause.** A node logged its counts only at its observation deadline, so a row held the traffic from one deadline to the next.

**Fix.** For the rest of that slot, the node logs its counts after each batch of inputs that sent something. All 22 rows then equalled the trace, under `--clock fast` and `--clock wall`.

**Where else.** The virtual engine counts a handler's messages toward the slot in which it takes the input, and the trace has their times after the modelled work. In 3 of 25 random scenarios,
up to 10 messages of a row therefore appeared in the trace's next slot, for example 0.04 ms after the boundary, or after the last traced slot. That is the reported 1 to 3%. Each message counts once, and the
manual now states this. A trace also has a node's messages to itself, which use no link. Queue drops are still logged only at the deadline, and a killed node loses the counts that it has not logged.

**Test.** `messages_after_the_deadline_count_toward_their_own_slot` fails without the fix.

**Cost.** Event logs grew by 1% in `standard` with 31 validators, 3% in `quickstart`, and 6% in `quickstart` with overloaded uplinks (one run each). Their format is unchanged.
