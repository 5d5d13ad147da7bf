# A host whose join a restore had discarded printed that it had joined, and waited

**Found by.** An independent test of the operator's tools, by a model, 2 of 2 times. The false refusal was found in the code.

**Symptom.** A run was restored from before a join. The joined machine kept its directory and started before the other hosts. It printed
"it has joined the run", and was never admitted.

**Cause.** While no peer answers, `host --join` restarts the host that its directory or bundle names. It never checked that choice again,
and a coordinator contacts only the hosts of its own log.

**Fix.** A joined host that waits for a coordinator asks the other hosts every 2 s. It exits with 2 and the cause once a generation whose members
all answer lacks its join. This also covers `--index`. A repeated `host --join` then adds a new host, also if the bundle has the discarded join.
The host reports no failure to the coordinator, because its index may now be that of another host.

The position of such a host also refused a `resume` of the continued run while that log was shorter than the discarded one, because only
lengths were compared. A position now has the ids of its generations, and a log with another committed and started generation is no old copy.

**Failed attempt.** The check first also covered a host that had left. The process test showed that the coordinator already tells such a host, which exits with 0 and the cause.

**Cost.** One request to each host every 2 s while a joined host waits. Each poll of a coordinator carries the generations' ids, as its answer already did.

**Tests.** `host_that_starts_first_exits_if_the_run_continues_without_it` failed without the check of the waiting host. The tests in `exclusion.rs`,
`machine_joins_as_a_new_host_if_only_its_bundle_has_its_earlier_join` and `position_is_after_an_old_copy_and_not_after_a_short_log_that_has_continued_it`
came with the fix, and were not run without it. The false refusal was not reproduced with processes.
