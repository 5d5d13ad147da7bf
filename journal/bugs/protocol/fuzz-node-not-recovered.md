# A node lagged or was not ready after the faults had ended

**Found by.** An independent test with new fuzz seeds, by a model.

**Symptom and cause.**

| Seeds | Cause | Fix | Case |
|---|---|---|---|
| 412984, 9062060, 9105864 | Under `whole`, a certificate waited behind the payloads that a few validators sent to 40 builders. | [Builders serve each other](fuzz-honest-slot-lost.md). | `forwards-to-builders-delay-certificate` |
| 9071691 | A delay had raised the timeout of a snapshot download, and the builders then lost that snapshot. The download counted as progressing for three such timeouts, so the validator did not ask the others for its shard. | It asks them once no page has arrived for three timeouts without backoff. The download continues. | `snapshot-backoff-blocks-retrieval` |
| 9033402 | Not traced. | It passed with the [unreleased fixes](../../decisions/unreleased-fixes.md), in which a fast page shortens the timeout again, and the timeout includes the transfer time. | `snapshot-timeout-stays-long` |

**Where else.** A builder's download from other builders does not hold up its recovery from the validators. A shard that a validator derives for its own request is now stored at once, and not at its next input.

**Tests.** The three cases fail on 0.4.0. The script passes.

**Cost.** On a slow link a validator may get its snapshot shard in both ways.
