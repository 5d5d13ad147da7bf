# `resume` refused an intact run whose fast clocks had saved a future slot

**Found by.** An independent test that checked its clients' history, by a model.

**Symptom.** A run with a `clock-offset` was interrupted. Every `resume` said that the log is an old copy.

**Cause.** The check for a recording that is newer than all logs and stores compared the start of the last saved slot with the true time that these had reached.

**Fix.** On the wall clock it compares that slot with the slots of the log and of the stores' locks. The protocol clock needs no such check, because there the recording's time is compared with the bound,
and a replay may rightly begin from stores that lack the slot. It costs nothing.

**Test.** `resume_continues_after_the_last_saved_slot_whatever_the_time`, which failed with the old comparison. `recording_alone_shows_that_every_log_and_store_is_an_old_copy` gave the recording a later slot
but the old time, which no recording has. It now gives both, and expects the same refusal.
