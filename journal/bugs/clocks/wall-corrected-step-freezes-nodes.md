# A corrected forward step of a host's clock disables its nodes for the length of the step

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Under `--clock wall` on four hosts, a preloaded library stepped one host's clock by +30 s. Twelve seconds later its validators had the
correct time, but were up to 40 slots behind and answered `payload_unavailable`. Version 0.4.0 has the bug.

**Cause.** `CorrectClock` changed only the genesis time. The modelled core, the modelled links and the timers kept times from the stepped clock,
so each later message left 30 s in the future.

**Status.** Fixed: [the wall clock is monotonic](../../decisions/wall-clock-rules.md).

**First attempt, undone.** Commit 57270802 moved the queue, the jobs and the modelled core back at the correction, reset the link and delivered
`ClockStepped`. That ended the freeze, but caused [false violations](../verdicts/corrected-step-false-violation.md), which are worse.

**Second attempt, not implemented.** Keeping the rewind needs event logs whose times can decrease. The node cannot change the entries that it has
written. The readers in `tail.rs` and `remote/events.rs` would have to read past the watermark and reorder a node's entries, and so would the code that
skips checked entries after a restart. That is no small change, and it was rejected from reading the code.

**Test.** `wall_clock_follows_the_monotonic_clock_and_never_decreases`.

**The empty slots after the marks.** With the library's step, the host's validators lost their slots as `bids-refused` until the run ended, with and
without the rewind. The library changes only `clock_gettime`. The kernel's `timerfd` keeps the real time, so each wake-up was 30 s late, which a real step
does not cause. A second script removed the offset after 3 s, so that the kernel and the library agreed again. Without the rewind the host's validators then lost
their slots up to slot 147, and with it only slot 56, which is within those 3 s. Neither run lost a slot after the marks.
