# A refusal on several hosts changed the start files and the event logs

Found by an independent test of backup and restore, by a model.

**Symptom.** After `resume` had refused a host's data, `plan.json` and other start files were rewritten, and the event logs had one more entry.

**Cause.** Hosts wrote their files before they reported their data, and they start from files of the new attempt.

**Fix.** A host now writes nothing, and serves no event, until the coordinator has accepted the data. The coordinator must still write `bundle.json` first,
because users copy it to the hosts. It restores the six start files if the attempt ends in an error before the acceptance. A kill in between leaves the files of an
attempt that never started, as before.

**Where else.** The check of a shared file system read files that the hosts had written. It now takes the requirement from their reports, and precedes the acceptance.
A start file of another user is not restored, because that would make its launcher command the caller's.

**Test.** `refusal_on_several_hosts_keeps_the_start_files_and_the_event_logs`, which failed before, now compares every file of the run and of its hosts.

**Cost.** A refused `resume` does not remember its options.
