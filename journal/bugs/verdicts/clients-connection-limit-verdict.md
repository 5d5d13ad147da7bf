# A node at its connection limit violated availability

**Found by.** An independent test of clients, by a model.

**Symptom.** With 1,280 subscribers on one node, a fault-free run exited with 1.

**Cause.** The run's own client counted `503 overloaded` as a failed retrieval.

**Fix.** It asks another node, as the API prescribes. `payload_unavailable` and a timeout are still failures.

**Where else.** `disk_error` and the other causes of `overloaded` are treated alike.

**Test.** `refusal_at_a_limit_is_no_failed_retrieval_and_a_lack_of_shards_is_one`. The tests were not run without the fix.

**Script.** The unchanged script passes.

**Cost.** None.
