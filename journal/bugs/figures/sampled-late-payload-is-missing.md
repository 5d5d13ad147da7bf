# A payload that was released late was called missing under sampling

**Found by.** An independent test by a model, which compared the reasons of ten builder faults under `full` and `sampling`.

**Symptom.** With `withhold-payload` and a `release_at` of 74% or 80%, each no-op had the reason `payload-missing`. At 80%, the trace showed shards at all 13 validators.
Under `full` the reason was `payload-late`.

**Cause.** A validator that samples reports no arrival after the deadline. The analysis therefore infers a late payload from its publication, but left out every withheld payload.

**Fix.** A withheld payload that is published within its slot is late. Counting every publication would differ from `full` too: after a release at 300%, the block is
already saved, and the reason there is `payload-missing`. A release between the slot's end and that save can still get different reasons in the two modes.

**Test.** `withheld_payload_has_the_same_reason_under_sampling`.
