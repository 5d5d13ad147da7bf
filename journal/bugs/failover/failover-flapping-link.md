# A flapping link postponed a failover, or lost a healthy host with it

**Found by.** A review of the failover code, by a model.

**Symptom.** While one host was cut off, a short cut between two others either restarted its timeout or made one of those two count as lost. It was
shown by unit tests, not on a cluster.

**Cause.** A host whose failover was deferred for a younger cut counted as returned. And any timed-out link was enough to lose a host, although every
host has one to a host that is cut off.

**Fix.** A return is judged by the timed-out links alone. Each lost host needs a timed-out link that no other lost host explains.

**Test.** `flapping_link_defers_the_failover_of_another_host_only_while_it_is_down`, which fails without either part, and
`return_of_a_cut_off_host_restarts_the_timeout_of_another`.

**Cost.** None.
