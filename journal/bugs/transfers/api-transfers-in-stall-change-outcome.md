# Transfers that arrived while the clock waited made an unmarked slot a no-op

**Found by.** An independent test of the API, by a model.

**Symptom.** A client posted 480 transfers a second during a stall of 90 s. The builder's proof then waited behind 147 MB of forwarded transfers, and missed its deadline.

**Cause.** The rate limit counted wall time, but each transfer uses the modelled uplink, and all of them got the same protocol time.

**Fix.** A second must have passed on both clocks since the 500th previous transfer.

**Where else.** A slow machine had the same effect on a smaller scale. Retrievals, the only other traffic that clients cause, already have a window on the run's clock.

**Test.** `rate_limit_accepts_500_transfers_in_any_second` now runs each clock ahead of the other. It does not compile without the fix. The script passes, and the
proof arrives at the time of its control.

**Cost.** Clients get `rate_limited` earlier while the run's clock is slower than the wall clock.
