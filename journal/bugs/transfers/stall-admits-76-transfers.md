# A steady client got 76 transfers into a stall, and the manual said 50

**Found by.** A model, while it [added that limit](verdicts-transfer-burst-in-stall-changes-outcome.md).

**Cause.** The limit began 150 ms after the stall's first transfer. A client at the full rate sends 76 in that time.

**Fix.** It begins after 100 ms, which is derived from the two limits.

**Where else.** A faster burst is accepted as it is without a stall. The manual now says so.

**Test.** `stall_of_the_clock_turns_no_steady_client_into_a_burst` required 76, and now requires 50.

**Cost.** Clients get `rate_limited` 50 ms earlier in a stall.
