# A quorum of hosts could rejoin from recent copies

**Found by.** It was a recorded limit of [the fix for hosts without data](operator-hosts-rejoin-without-data.md).

**Symptom.** Four hosts with five of seven validators restarted from copies that lacked two saved slots. Their nodes started, and could have saved another chain.

**Cause.** The coordinator recognized a copy only by its time bound. The bound of an intact host can also be two slots behind.

**Fix.** The coordinator keeps the flush positions that each host last reported as a member of an epoch. A store of a joining host is outdated if both its
log and the host's own position end before that. A disk fault changes only the log. Outdated validators count toward the quorum that is refused.

**Tests.** `store_is_outdated_if_its_log_and_its_position_precede_an_admitted_flush` and `recent_copies_are_refused_only_if_a_quorum_lacks_reported_flushes`.
With real processes, the hosts of the symptom now wait, and the run keeps its records once they return with their latest data.

**Cost.** One position for each node in the coordinator's memory.

**Open.** A copy of at most about three slots still passes if the running coordinator has seen no later flush. The positions of `flush-history.json`
are not used, because a scheduled disk loss since then would make an intact host look like a copy.

On the wall clock no copy is refused, which `quorum_of_old_copies_waits_on_the_wall_clock` shows; it is expected to panic. This fix does not reach that clock:
it has no epochs, so a host starts its nodes without the coordinator's approval, and even without a coordinator. The host cannot decide from its time bound,
because an intact host that was down has the same one, and a quorum of those would wait for each other forever. A fix needs the hosts to exchange their positions.
