# A handler ran past a fault command

**Found by.** A suspicion from reading the code.

**Symptom.** With `virtual.work_time_factor = 300`, 2 MB payloads and 300 ms slots, a live run with `slotsim fault crash` had another `model_digest` than its fork.
The factors 15 and 40 gave equal digests, in one run each.

**Cause.** The bound limited the times of events. A handler starts when the core is free and takes its modelled time, so its outputs can be far later.
A command could then take effect in the middle of work that a live node had already done. The bound is usually half a slot ahead of the clock, so it takes
a longer backlog than that. A replay knows the command from its start, so it would have differed too.

| Option | Assessment |
|---|---|
| A longer delay for commands | No delay covers every backlog. |
| Let the virtual engine learn a command only at its entry's time | A crashed node would still send messages and report events. |
| Start no handler after the bound | One handler can be longer than a slot, and its length is known only afterwards. |
| **After each piece of work, wait until the bound has reached its end** | The node reads new commands while it waits. The call compiles to nothing on the virtual engine. |

**Cost.** While a node has a backlog, commands, transfers and checkpoints are later by its length.

**Where else.** A builder got the transfers up to the start of its handler, so a replay could have built other bytes. It now gets those up to the time
of its event. That case has no test of its own.

**Test.** `fault_command_takes_effect_after_the_work_that_nodes_have_begun`.
