# A healthy host was failed over instead of the one that was cut off

**Found by.** An independent test of several hosts, by a model.

**Symptom.** Host 0 lost its links to all peers. Host 4 was failed over, and the run then stopped.

**Cause.** Only links whose own timer had expired were counted. The reports of one cut arrive up to a second apart, so the first decision
saw one link.

**Fix.** The hosts are selected from all broken links, and are lost once each has a link that has timed out. A link's age is measured at its
host's latest report, and must be at least 2.5 s, so that every peer has reported.

**Where else.** A host that is both cut and silent counts once. Only a host that really returns restarts the timeout of the others, and a
completed failover does not. A stale report of a silent peer, as from a host whose disk hangs, no longer ages.

**Test.** `cut_off_host_is_lost_although_a_peer_reports_the_cut_first` and `stale_report_of_a_broken_link_loses_no_host`. They use the new
constructor, and were not run without the fix.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** The failover of a cut takes up to a second longer.
