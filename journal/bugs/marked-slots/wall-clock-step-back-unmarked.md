# A step back of the wall clock marked no slot

**Found by.** A model, which read that hosts without a coordinator follow a step of host 0's system clock, and that `resume` keeps it.

**Symptom.** We stepped `CLOCK_REALTIME` by 5 s for single processes, with a preloaded library, on four hosts.

| Clock | Stepped process | Effect on the nodes' time |
|---|---|---|
| `paced` | Host 0, without a coordinator | None, also after `resume` |
| `wall` | Host 0, with a coordinator | Corrected |
| `wall` | Host 0, without a coordinator | All hosts follow, and `resume` keeps the step |
| `wall` | The coordinator | All hosts follow |

The promise that a step has no effect is about the protocol clock, and holds. The wall clock is defined as a system clock, and undoing the step at `resume` would be a second step.
A forward step marked its slots. A step back marked none, although it made a slot 5 s longer.

**Cause.** The agent looked only for positive gaps between the iterations of its event loop.

**Fix.** A step back of over a second counts as a suspension at the time before the step. The manual says whose clock the hosts follow.

**Where else.** A step of up to a second has [its own fix](wall-small-clock-step-unmarked.md). `max_correction_ms` shows a step on several hosts.

**Test.** `clock_step_back_of_over_a_second_is_a_suspension_at_the_time_before_it`. It was not run without the fix. A step back marked its slots in 3 of 3 runs.

**Cost.** None.
