# On the wall clock, an old copy and an empty host saved another chain

**Found by.** An independent test of recent fixes, by a model. It was a regression of 0dc8ebd9.

**Symptom.** All three hosts were killed. One with three of eight validators started from an old `cp -a` copy, and one with three more in an empty directory. The second
one joined, and slots 16 to 32, which a client had read, got other records.

**Cause.** On the wall clock every self-consistent copy was in `intact_nodes`, whatever its age, so the empty host did not count it.

**Fix.** The coordinator keeps the flush positions of each host's last report, and a starting host requests them. A copy is intact only if it reaches them, has run the
process that reported them, and ends at most 2 s before that report. A report confirms no store that lacked data, so a second start does not make an old copy intact. It is
discarded after 2 s in which the host has neither reported nor refused a connection, because the nodes may have run on. A host also lists its other copies as unrepaired
before its agent's first report.

**Rejected.** The reported time alone would accept a copy that lacks 2 s of slots, and any old copy at its second start.

**Tests.** `empty_host_waits_beside_old_copies_on_the_wall_clock` and `starting_host_lists_a_copy_as_unrepaired_unless_it_is_intact` fail without the fix. The tests in
`observed_stores.rs` cover each condition.

**Cost.** The coordinator's service has one more request. Without a current report, as after the loss of the coordinator or of the host's machine, a current copy counts as
lost until it is `ready`. A host with a lost store can then wait until the run is stopped and resumed.

**Limits.** This check accepted a copy that lacked up to 2 s of flushes, or any amount behind a firewall that rejects connections. `stale-report-confirms-old-copy.md`
replaces its conditions. It did not cover directories that are no copies, for which see `outdated-original-directory-forks.md`. Old copies that are a quorum by themselves are
still not refused, which `quorum_of_old_copies_waits_on_the_wall_clock` shows as an expected failure.
