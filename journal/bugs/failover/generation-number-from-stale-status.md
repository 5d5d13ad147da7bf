# A generation could reuse a number

**Symptom.** In 4 of 60,000 simulated histories, generation 1 followed a generation with the same or a higher number. Store versions and checkpoints are ordered by that number.

**Cause.** A coordinator without a log chose the number from the status of a host whose directory was not mounted yet. The log appeared before the seal.

**Fix.** The attempt begins again if a sealed log has a number that is not lower.

**Test.** `generation_number_follows_a_log_that_appears_after_the_first_status`.
