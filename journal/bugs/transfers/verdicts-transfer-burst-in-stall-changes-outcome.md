# A stall turned a steady client's transfers into a burst

**Found by.** An independent test of verdicts, by a model.

**Symptom.** With 40 builders on uplinks of 10 Mbit/s, 100 transfers a second during a stall of 6 s delayed a proof by 52 ms, and made an unmarked slot a no-op.

**Cause.** The [limit on the run's clock](api-transfers-in-stall-change-outcome.md) still accepted 500 transfers at one protocol time.

**Fix.** A builder refuses transfers once it has accepted 50 within 10 ms of the run's clock, and the first of those is over 150 ms of wall time old.
A burst that a client really sends at once is accepted as before.

**Where else.** A steady client at the full rate still got [76 transfers into a stall](stall-admits-76-transfers.md).

**Test.** `stall_of_the_clock_turns_no_steady_client_into_a_burst`. It fails without the fix. The script passed 5 of 5 times, with the proof times of its control.

**Cost.** Clients get `rate_limited` earlier in a stall.
