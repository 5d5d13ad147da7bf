# A failover during a scheduled outage destroyed proven payloads

**Found by.** An independent test of several hosts, by a model.

**Symptom.** A host was failed over while the schedule held seven validators down, three of them with erased disks. Six proven payloads were
lost.

**Cause.** The coordinator counted only the wipes within an estimated repair time. The moved validators could not repair, because the
holders were down.

**Fix.** The estimate is gone: every wipe that the schedule still holds counts. The coordinator also reads the chain from the remaining
nodes, and has their hosts count the shards of each unexpired proven payload. It refuses unless W validators that stay intact hold each. The
check runs on its own thread and connections, and its result applies only if the plan, the host processes and the unrepaired nodes are
unchanged. Two cheaper designs were rejected on paper. Counting wipes only until an undisturbed stretch of the schedule fails if a later
command or failure disturbs that stretch. Counting every validator that is not `ready` as lost would refuse every failover during a crash of
a third with intact disks.

**Where else.** Partitions, pauses and full disks no longer matter, because no repair is assumed. A `crash` without an end counts through
its restart after the last slot. The agent looks once a second for stores that were erased while their nodes are down. A wipe that is
injected after a failover is refused while it would exceed the fault model together with the unrepaired moved validators.

**Test.** `host_failures::failover_reads_the_shards_that_would_remain` does not pass with the binary of 0.4.0. The unit tests
`counts_byzantine_validators_and_every_later_wipe`, `names_the_first_payload_that_the_remaining_disks_cannot_rebuild` and
`wipe_is_refused_while_the_validators_of_a_failover_are_unrepaired` use the new code, and were not run without it. The first replaces a test
that required a failover 50 slots before a wipe.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** A scenario whose remaining wipes cover a third of the validators together with the lost host, such as a soak with recurring random
wipes, no longer fails over. It waits, and then stops for `resume`. A failover reads all shards in custody once, which was not timed at the
standard size.
