# A node that always answers `overloaded` passes availability (open)

**Found by.** A review of loosened checks, by a model. It was not reproduced on running nodes.

**Symptom.** Availability holds in a live run even if no node answers any request of the run's client. The audits of the disks still apply.

**Cause.** The probe discards a request that gets `overloaded` or times out in a node's queue, so the checker cannot tell it from one that
was never sent.

**Fix.** None was attempted. It needs a further `RetrievalResult` in the evidence, and a rule for when refusals make availability incomplete.
One refusal cannot suffice, because a node at its documented limit of subscribers refuses correctly
([bug-clients-connection-limit-verdict.md](bug-clients-connection-limit-verdict.md)). A fault-free run asks one node in five slots, so the
probe would also have to ask the same node again.

**Test.** `live_run_in_which_no_node_answers_a_retrieval_leaves_availability_incomplete` is expected to fail. It covers the checker, not the probe.
