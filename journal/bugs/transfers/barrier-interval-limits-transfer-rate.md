# With over 100 builders, a builder accepted fewer than 500 transfers a second

**Found by.** An independent test of the clients, by a model. It was a regression from [the bound on unseen batches](clients-pool-limit-bypassed-during-outage.md).

**Symptom.** With 200 builders, one builder accepted 238 to 249 transfers a second from 16 to 400 connections. With 2 builders it accepted 494 to 497.

**Cause.** A builder commits at most 10,000 divided by the number of builders after each read barrier. A host committed only five barriers a second, so that clients' reads cannot enlarge the replicated log quickly.

**Fix.** A builder's first barrier, and each one after a batch that it has committed, now have their own queue, with the interval of commits. The same run then accepted 482 to 497 a second.
A larger share in an empty pool was not built, because builders with old barriers could then exceed the bound.

**Tests.** `only_the_first_barrier_and_those_after_a_committed_batch_are_immediate` and `immediate_barrier_does_not_wait_for_a_rate_limited_one`. Neither compiles without the fix.

**Cost.** Each host has one more thread. The log can get one barrier for each committed batch.

**The preflight's 18 MB for each builder** is no bug. Every builder follows the whole input log. After 8,200 transfers to one of 200 builders, and about 40 slots, their mean `Pss` had grown from 9 to 27 MB,
and all of them used 5.4 GB of the run's estimate of 10.4 GB. No run without transfers shows how much of that growth they caused. A run without clients needs less than its estimate, but the preflight cannot know
whether clients will come. A run of 1,000 builders was not made.
