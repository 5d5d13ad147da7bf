# A restart discarded a rebuilt store after the log was restored

**Found by.** Seed 59553 of the supervisor's simulation.

**Cause.** A store that a replay has replaced counts as incomplete until the log has the next complete checkpoint. The log of the only voter was restored to before that entry,
and the build changed. The restart then emptied a store that was complete. No record changed, but the loss counted toward the limit of a third.

**Fix.** A host reports the time of each store's last checkpoint. No node saves one during a replay, so one after the replay's start proves that the store is complete.
A store whose archives are still being rebuilt remains incomplete.

**Test.** `restart_keeps_a_rebuilt_store_after_the_log_is_restored`. The simulation's checker is unchanged.
