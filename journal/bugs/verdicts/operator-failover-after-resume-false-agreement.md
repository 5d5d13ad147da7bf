# Losing the coordinator with a host violated agreement

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With one validator down, the checker reported a save "before 5 validators had voted", although the certificate was valid.

**Cause.** The lost host's nodes became unobserved one slot after the first slot whose events were gone.

**Fix.** They become unobserved in that slot. A slot whose events were all gathered still needs the reported votes.

**Where else.** A host that times out on the wall clock takes the same path.

**Test.** `nodes_of_a_lost_host_are_unobserved_from_the_first_slot_whose_events_are_missing`, which does not compile without the fix. The script passes, also with
both killed at once.

**Cost.** None.
