# Nodes that always answered `overloaded` passed availability

**Found by.** A review of loosened checks, by a model.

**Symptom.** Availability held in a live run even if no node answered any request of the run's client. The audits of the disks still applied.

**Cause.** The probe discarded a request that got `overloaded` or `disk_error`, or timed out in a node's queue or backlog, so the checker could not tell it
from one that was never sent.

**Fix.** The probe records each as `Refused`, and then asks another node. The summary counts them. One refusal cannot decide the verdict, because a node at
its documented limit of subscribers refuses correctly ([clients-connection-limit-verdict.md](clients-connection-limit-verdict.md)). Availability is
incomplete if the run ends with 16 refusals after the last returned payload, which is two requests that eight random nodes each refused. It is also incomplete
if no payload was ever returned, after one refusal or 64 proven slots. A refusal is never a violation.

**Where else.** The rule on 64 slots also covers what the probe still does not record: requests that are pending at the end, closed ports and `not_saved`.
One node that refuses for ever beside others that answer shows only in the count.

**Tests.** `live_run_in_which_no_node_answers_a_retrieval_leaves_availability_incomplete` failed before.
`refusals_are_counted_and_leave_availability_incomplete_only_if_the_answers_end` has the limits and the real violation.
`refusal_at_a_limit_is_no_failed_retrieval_and_a_lack_of_shards_is_one` now runs the probe against a scripted server.

**Runs.** A build whose API refuses every payload request reported availability as incomplete, with 37 refusals. The scripts of the `clients` bugs still pass.

**Cost.** A run exits with 3 if clients keep every node at its limit until the end, or if the coordinator cannot reach the nodes' HTTP ports.
