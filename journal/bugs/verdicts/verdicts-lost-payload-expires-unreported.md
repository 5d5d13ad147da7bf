# A payload that corrupt shards had destroyed expired unreported

**Found by.** An independent test of verdicts, by a model.

**Symptom.** Under a retention limit, one payload's shard was corrupted on 7 of 10 validators. Clients got `payload_unavailable` for 75 slots, and the run exited with 0.

**Cause.** The checker looked for lost payloads only after a lost disk and at the end, when this one had expired.

**Fix.** Under a retention limit it also looks after each report of a lost shard. It reads the reported payload, and each later one whose holders may
have fallen below W, because a validator reports only its lowest slot.

**Where else.** Without a limit the final audit finds the loss. Damage that no read or scrub reaches before the expiry is still unknown to the checker,
and no client has then seen it either.

**Test.** `payload_that_corrupt_shards_destroy_is_reported_before_it_can_expire`, whose last case keeps W shards and must pass. It fails without the fix. The script passed 3 of 3 times.

**Cost.** Each report makes the checker read at least one shard of every validator. After a `resume`, the first one also reads the later retained payloads once.
