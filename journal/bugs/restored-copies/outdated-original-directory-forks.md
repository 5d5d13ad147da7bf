# On the wall clock, an outdated original directory and an empty host saved another chain

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** A host with three of eight validators moved to a copy in slot 9. All hosts were killed after slot 32. That host started in its former directory, and one with
three more validators in an empty one. The second one joined, and slots 9 to 32, which a client had read, got other records.

**Cause.** The comparison with the coordinator's report could only make a copy intact. A store with an unchanged fingerprint never became unrepaired.

**Fix.** A starting host lists a node as unrepaired if its store lacks a flush of the host's last report, whatever the age of that report. A store in the reporting
directory is exempt if its log has a later vote or an unrepaired disk loss, because a fault can reset its position. The host itself never waits because of this.

**Tests.** `empty_host_waits_beside_outdated_original_directories_on_the_wall_clock` fails without the fix. `store_is_outdated_only_if_it_lacks_a_reported_flush` covers
each condition, and the current directories that must not count.

**Cost.** A host with a lost store waits beside outdated directories, as it does beside old copies.

**Limits.** Only reports to the running coordinator are compared, so an outdated directory is not noticed after a restart of the coordinator. A later report from an
empty, old or copied directory also disabled this check, which `current-copy-erases-report.md` fixes.
