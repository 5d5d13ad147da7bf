# A violation counted the coordinator's downloads against a modelled downlink

**Found by.** An independent test of retrievals, by a model. It was a regression from the clause about concurrent retrievals, and no release had it.

**Symptom.** Under `--clock fast`, a violation could say that a downlink was unable to carry payloads that had never used it. The text varied between runs of one seed. Verdicts and rows were right.

**Cause.** The recorder counts each successful retrieval of over half a slot against the node's downlink. The coordinator's probe reported its HTTP downloads in the same way, and a fast clock passes half a slot in milliseconds.

**Fix.** The probe reports a success without a duration. Its failures keep their times, which the checker compares with the faults.

**Test.** `retrieval_is_pending_from_its_request_until_its_result_is_taken` now asserts the times of the result. We did not run it without the fix.
