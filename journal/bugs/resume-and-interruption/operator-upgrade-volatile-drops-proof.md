# `resume` of a 0.4.0 run under `on-demand-volatile` dropped a timely proof

Found by an independent test of the operator's tools, by a model.

**Symptom.** After Ctrl-C behind an observation deadline, validators "changed their view", and the run exited with 1.

**Cause.** Version 0.4.0 flushed that view only with the next vote, and a restarted validator takes an absent view for `late`.

**Fix.** The event logs have the view, and the builder's has the proof. `resume` writes the view to each store that has the block and its shard. On several hosts the
coordinator passes the latest proofs on.

**Where else.** A view whose event or shard was never written cannot be restored.

**Test.** `views_that_version_0_4_0_did_not_flush_are_restored`, on fixtures of one and of two hosts. Both drop the proof without the fix. Our first fixtures, which were killed and had an
earlier deadline, did not, and were replaced. The script passes.

**Cost.** Such a `resume` reads the event logs once more.
