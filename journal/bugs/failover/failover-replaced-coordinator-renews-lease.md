# A replaced coordinator renewed the lease of a lost host

**Found by.** A model, which read the code of [the lease](failover-lease-outlasts-failover.md) and then reproduced it.

**Symptom.** The coordinator and one of four hosts were cut off together, and a copy of the run directory was resumed beside the other three. After the failover,
the old nodes reported a `run_time_ms` of 3,073 while the others reported 7,241.

**Cause.** Any request for events renewed the lease, although it proves only that some coordinator once ran.

**Fix.** A request counts only while the host also hears so many peers that they and the host have W validators. No failover excludes that many, so one of those peers
must accept the exclusion, and it then stops answering. The coordinator skips its wait for the lease only if no member hears the lost host. One silent link was enough before.
We rejected ignoring the coordinator altogether, because one silent host would then make `run_time_ms` null on all others.

**Where else.** A request that TCP delivers after a cut has healed renewed the lease in the same way, and the same rule covers it. We did not reproduce that case.

**Tests.** `request_renews_the_lease_only_while_a_third_of_the_validators_are_heard` and `lease_has_not_expired_while_any_member_hears_the_lost_host` fail without the fix.

**Cost.** A host that hears the coordinator but less than a third of the validators reports a null `run_time_ms` after 2.5 s. The clock stands still then.
A failover takes 3 s longer if some member still hears the lost host.
