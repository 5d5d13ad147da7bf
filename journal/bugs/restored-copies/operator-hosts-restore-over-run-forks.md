# On several hosts, `resume` accepted a backup that was restored over the run

Found by an independent test of the operator's tools, by a model.

**Symptom.** Validators that moved in a later failover started from the stores of the abandoned attempt, and served other records. With retention the chain halted.

**Cause.** Only a run on one machine looked for files of a later attempt.

**Fix.** Each host refuses a clock file of a later attempt than its own plan, and the directory of a node that this plan never put there.

**Where else.** A `resume` from an old copy of the run directory lowers the attempt's number, so a host then deletes its later clock files. If 0.4.0 has done such a `resume`, they
remain, which caused [a wrong refusal](restore-upgrade-refuses-run-from-old-copy.md).

**Test.** `host_directory_with_files_of_an_abandoned_attempt_is_refused`. The script passes, also with retention.

**Cost.** None.
