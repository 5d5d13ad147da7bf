# On the wall clock, a start from a current copy hid an outdated directory

**Found by.** An independent test of recent fixes, by a model. Version 0.4.0 has the same symptom.

**Symptom.** A host with three of eight validators moved to a copy after slot 8. All hosts were killed after slot 32. That host ran for 2 s from a current copy, was killed,
and started in its first directory. Another host started in an empty directory and joined, and slots 9 to 32, which a client had read, got other records.

**Cause.** The coordinator kept only a host's last report, without the positions of unrepaired stores. A copy is unrepaired until it is `ready`, so its report erased the
positions that the check in `outdated-original-directory-forks.md` needs. A report from an empty or old directory did the same.

**Fix.** The coordinator keeps the last flush of each node's complete store, with the process and the time of its report. A starting host compares a store with that flush if
the last report has none. The directory of the last report is exempt, because it was compared at that start and may have been repaired since. A kept flush never confirms a copy.

**Tests.** `only_an_old_store_is_outdated_after_reports_from_unrepaired_copies` and `store_stays_outdated_after_a_report_from_an_empty_directory` fail without the fix. Both
also cover current original directories, which must not count.

**Cost.** A host with a lost store now also waits beside these outdated directories. The coordinator's answer to a starting host has one more field. No stored format changes.

**Limits.** These follow from the code and were not reproduced. An outdated directory is not noticed in these cases:

- The coordinator has restarted.
- The directory lacks only flushes that a store made while it was unrepaired.
- A process was killed in that directory after its first report and before its first write of `state.json`.
