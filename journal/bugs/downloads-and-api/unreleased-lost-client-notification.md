# A builder that waited for its prover lost a client's notification

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model.

**Symptom.** A client's request to a builder could wait for the node's next grant.

**Cause.** The prover and the API share one notifier, and the wait for a proof cleared it.

**Fix.** The wait sets the notifier again when it ends.

**Test.** `client_notification_outlasts_the_wait_for_a_proof`. We did not run it without the fix.

**Cost.** At most one more grant for each proof.
