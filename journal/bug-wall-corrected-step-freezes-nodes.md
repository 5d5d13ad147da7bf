# A corrected forward step of a host's clock disabled its nodes for the length of the step

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Under `--clock wall` on four hosts, a preloaded library stepped one host's clock by +30 s. Twelve seconds later its validators had the
correct time, but were up to 40 slots behind and answered `payload_unavailable`. Version 0.4.0 has the bug.

**Cause.** `CorrectClock` changed only the genesis time. The modelled core, the modelled links and the timers kept times from the stepped clock,
so each later message left 30 s in the future.

**Fix.** If a correction of over 2% of a slot undoes a forward step of the node's clock, `Driver::rewind_times` moves the queue, the jobs and the
modelled core back, resets the link and delivers `ClockStepped`. A step back of the coordinator's clock is a step of true time, and is handled as before.

**Cost.** The messages that wait in the modelled link at the correction are dropped. That slot is marked.

**Limits.** A node that starts between the step and its correction has seen no forward step, and is not rewound. Neither is a node whose system clock
steps back again before any correction. Both come from reading the code.

**Tests.** `corrected_forward_step_delays_no_message_timer_or_client_input` fails if `rewind_times` does nothing.
`only_the_correction_of_a_forward_step_rewinds` covers the condition.

**The empty slots after the marks.** With the library's step, the host's validators lost their slots as `bids-refused` until the run ended, with and
without the fix. The library changes only `clock_gettime`. The kernel's `timerfd` keeps the real time, so each wake-up was 30 s late, which a real step
does not cause. A second script removed the offset after 3 s, so that the kernel and the library agreed again. Without the fix the host's validators then lost
their slots up to slot 147, and with it only slot 56, which is within those 3 s. Neither run lost a slot after the marks.
