# While the coordinator was silent, builders admitted transfers beyond every limit

**Found by.** An independent test of the clients, by a model.

**Symptom.** During a pause of the coordinator, clients submitted 36,000 transfers and gave up on each. All were pending afterwards,
although the limit for them is 10,000. Each retry also added a copy to the input log. 0.6.0 did not have the bug.

**Cause.** Since 77e34212 the pool reads only acknowledged batches, while a majority still commits the others. No limit counted those.

**Fix.** After a commit has failed, a builder commits nothing until a read barrier has succeeded, and answers 503. The pool then has
the earlier batch. A batch omits the transfers that are pending already, and those whose clients have left while they were queued.
This also holds while the log has no majority, which counting the committed batches would not have covered.

**Cost.** The first submission after a failed commit waits for one barrier.

**Test.** `builder_adds_nothing_to_the_input_log_while_an_earlier_batch_is_unacknowledged` failed without the fix. The omission of
abandoned submissions has no test of its own.

**Second fix.** The requests that still waited when an outage ended had been admitted against a pool that counted none of them, so they could exceed a limit by the number of open
connections of all builders. A builder now applies the limits again to each batch, and counts the batch's earlier transfers once for each builder. What does not fit waits
for the next batch and a barrier, or is refused if the pool is full. Near a limit, that costs more and smaller commits.
`transfers_that_waited_during_an_outage_keep_to_the_limits` failed when a batch did not count its earlier transfers.

**Third fix.** A builder cannot see a batch that another one is committing, and its copy of the log could lag for any number of its own batches. So the excess grew with the number of builders.
A builder now commits at most 10,000 divided by the number of builders after each read barrier, and begins with one. Once the log is at a limit, every later barrier shows that, so all builders
together add at most 10,000 more. With 40 builders that costs each one barrier for 250 transfers.

The preflight counts 56,000 transfers for each builder: the total limit, the reserves of 1,000 senders and that excess. Its 320 bytes a transfer are computed from the types, and were not measured.
`builder_commits_only_its_share_of_the_unseen_transfers_after_each_barrier` failed when a batch did not count against the share. In the test of the first fix, the outage now begins after the first barrier.
