# A run of 0.3.0 resumed in a slot that it had saved

Found by an independent test of storage, by a model.

**Symptom.** After a power cut, `resume` reported late proofs and saves without votes.

**Cause.** Such a run has no `time-bound.json`, and `resume` had only the unsynced logs and an old report.

**Fix.** Without a bound, the last active slot is the one after the highest lock or tip in any write-ahead log. With a bound on the protocol
clock the stores are not used, because a fault can put a quorum's clocks ahead.

**Where else.** Several hosts and the wall clock share the code.

**Test.** `end_time_covers_what_the_logs_and_the_last_report_lack`. It does not compile without the fix, so it was not seen to fail. The
script passes.

**Cost.** Such a run skips up to one more slot.
