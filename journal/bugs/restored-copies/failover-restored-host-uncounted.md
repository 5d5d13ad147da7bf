# A failover counted the validators of a restored host as intact

**Found by.** A review of the failover code, by a model.

**Symptom.** If one host was lost while another started from a snapshot, the moved and the restored validators together could reach a third. It was
shown by a unit test, not on a cluster.

**Cause.** A host compared its stored time bound with the time of the run only at the start of an epoch, which follows the decision.

**Fix.** It reports that bound until then, and the coordinator makes the same comparison.

**Test.** `nodes_of_a_restored_host_count_as_unrepaired_before_its_first_epoch`, which fails without the fix.

**Cost.** Such a failover can be refused. `state.json` has one more optional key.
