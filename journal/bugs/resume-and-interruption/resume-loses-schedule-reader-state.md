# A resumed recorder counted a clock offset as a proof's delay

**Found by.** [An independent check](../../decisions/check-of-guided-schedule.md) that compared a live run with a virtual one, by a model.

**Symptom.** The coordinator was killed and resumed while most clocks were 2 s ahead. `proof_delay_ms` of one row was 2 s too high, so `model_digest` differed.

**Cause.** `Recorder::apply_recording` applied the entries after the checkpoint to `Analysis`, but not to `ScheduleReader`. That reader holds the latest releases, without which the arrival in a frozen view is not converted to true time. The bug needs a release before the kill and a view after it.

**Fix.** `ScheduleReader::skip_batch` advances the reader past each recorded batch.

**Where else.** The reader had two more defects with this cause, which the fix covers. It recorded every clock step since the checkpoint again. It also lacked the pending fsyncs of `slow-disk`, so the limit of a recovery could start too early. Neither was seen to change a row or a verdict.

Two other parts of the recorder are not restored, because the recording lacks their data. `PendingArrivals` omits the affected slots from `arrivals.csv`. `CustodyAuditor::resume` starts without the recent repairs and losses of shards. By reading, a retrieval that fails just after a `resume` can then count a validator as a holder that repaired its shard after the request. [That was later reproduced and fixed.](resume-loses-custody-auditor-state.md)

**Test.** The three tests of `resumed_faults.rs` resume before each slot, and compare the rows and all later entries with those of an uninterrupted run. Each fails without the fix.

**Wrong guess.** The first patch restored only the releases.
