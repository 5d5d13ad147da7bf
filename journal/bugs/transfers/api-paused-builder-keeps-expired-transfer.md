# A paused builder kept a blocked transfer beyond its expiry

**Found by.** An independent test of clients, by a model.

**Symptom.** One builder answered 404 for an expired transfer. Another, which had been paused for 400 slots, executed it later.

**Cause.** A transfer aged by one slot at each deadline that the builder handled, and a pause skips deadlines.

**Fix.** The builder ages its transfers by the skipped deadlines before it handles the next deadline or transfer. A forwarded transfer that it
handles in that slot or the next may have been queued for the whole pause, so it gets the pause added to its age.

**Where else.** This fix made [a clock step count as a pause](api-clock-step-drops-blocked-transfers.md).

**Test.** `blocked_transfers_age_during_a_pause_but_not_by_a_clock_step` fails without the fix. It also requires that a submission at the end of
the pause gets its full 2,000 slots. The script passed 5 of 5 times.

**Cost.** The paused builder can drop its copy of a blocked transfer early, unless a retransmission lowers the age first. The builder that accepted the transfer keeps it.
