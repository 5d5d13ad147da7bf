# One store without the last checkpoint prevented an admission

**Found by.** An independent test of replays, by a model.

**Symptom.** A replay differed after a join, and two hosts restarted. One store was a copy from before the last checkpoint. Three intact moved stores
then counted as lost.

**Cause.** The host's journal completed the log of that copy, so it was valid for a restart, but it could not be rewound to the checkpoint. The coordinator gave up
[the admission](planned-move-loses-stores.md) for any such store, although no node rewinds in one.

**Fix.** Only a mismatched store that would itself be rebuilt prevents the admission. Any other one is left out of the admission's count of shards, and the restart
validates it as before.

**What remains.** A store with a pending rebuild that lacks the checkpoint still prevents the admission, so every moved store on a restarted host counts as lost. The restart
after an admission does not verify the checkpoint again, and would complete that store from a catalog that it does not match. No fix of that was tried.

**Tests.** `store_without_the_checkpoint_does_not_prevent_an_admission` was seen to fail without the fix. `no_admission_rebuilds_a_store_without_the_checkpoint` guards the other side, and
`other_moved_stores_are_rebuilt_if_one_lacks_the_checkpoint` is expected to fail. The random failures around an admission now also draw such a store.
Seeds 0 to 39,999 of them pass, and 25,771 have an admission.

**Cost.** One more generation in that case.
