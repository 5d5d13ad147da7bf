# A node answered `payload_unavailable` after a pause, without having tried

**Found by.** An independent test of the clients, by a model.

**Symptom.** After a `pause` of 12 s, a request in progress failed at once, and `slotsim-history` exited with 1 for a correct run.

**Cause.** The timeout of a payload request counted the time in which the process was stopped.

**Fix.** The timeout sleeps for at most 1 s at a time. A sleep counts with its requested length on the wall clock. If it took 2 s or more, it counts with
at most that length on the run's clock too. The checker is unchanged. A first attempt limited the run time of every sleep. Two tests of the API
rejected it, because a jump of the run's clock must count while the process runs.

**Where else.** The queue's timeout and that of the retrieval window share the function. The core counts the deadlines that it handles, so a pause adds only one.

**Test.** `pause_of_the_process_does_not_use_up_the_timeout` fails without the fix. The script passed 5 of 5 times.

**Cost.** A waiting request wakes once a second. One that spans a pause can end in the client's own timeout.
