# A stop that was reported over three slots late left its slots unmarked

**Found by.** A model, which reproduced a limit that [an earlier fix](late-report-hides-stop.md) had left.

**Symptom.** Under `--clock wall` on one machine, the agent was stopped for 6.6 s, and the only builder for 1.3 s of that time. Slots 6 and 7 were empty, and the marks began at slot 11.

**Cause.** The check did not wait for the agent's reports, so the rows were final before it learned of the stop.

**Fix.** The check of a slot waits until each running host's report has reached the start of the previous slot. It waits for at most `--host-timeout`, as for a silent host,
so a hung disk cannot stop it. The nodes do not wait.

**Where else.** Several hosts share the fix. A lost datagram is found only when its count arrives, and the check cannot know that a count is outstanding. A count that is over three slots
late needs a second fault or failure of its sender or recipient, such as a long `pause` right after the loss. That case remains, and we did not reproduce it.

**Test.** `stop_that_is_reported_many_slots_late_marks_its_own_slots_on_the_wall_clock`, which fails without the fix.

**Cost.** Agents report once a second, so with slots below about 350 ms the check lags by up to that second.
