# Segments at full size: where the time goes

**The question for a cluster.** One machine needs over an hour for the standard run in segments, and no test on it has passed slot 1,000 with 1,000 validators. Do all 50,000 slots
finish with the virtual run's `model_digest` and without a rejected boundary? And with many workers, what is the limit: the workers, the planner, the coordinator's merge or its link?
Eight workers show whether the workers function on real machines. Only the full number can show the coordinator's limits.
