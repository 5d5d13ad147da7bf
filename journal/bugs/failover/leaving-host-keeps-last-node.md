# A leaving host kept its last node forever

**Found by.** Elastic history 9990. The control of the mutation tests runs seeds 0..40000, so it failed in CI.

**Symptom.** The run continued and took checkpoints, but the handover of host 1 never ended. No record changed.

**Cause.** Two rules left a gap between them.

- A host departs in one step if its stake is within a limit, which each failed change halves. Failures had interrupted the last change, so the limit was below one validator.
- Otherwise its nodes move in steps, but only while the placement is unbalanced. A host may differ from its share by less than one node. A leaving host's share is about 1e-9, so one node counted as balanced.

The limit recovers only when a change succeeds, and none began. By the same rules, a host whose only validator exceeds the limit would have stayed without any failure.

**Fix.** A change is due while any node is on a leaving host. The step moves that node, and the host then departs with a stake of 0.

**Test.** `leaving_host_hands_over_its_last_node_after_a_failed_change` repeats the seed. Elastic and ordinary seeds 0..40000 pass.
