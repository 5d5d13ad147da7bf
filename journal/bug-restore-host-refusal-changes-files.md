# A refusal on several hosts changes the start files and the event logs

Found by an independent test of backup and restore, by a model.

**Symptom.** After `resume` has refused a host's data, `plan.json` and `bundle.json` are rewritten, and the event logs have one more entry.
The results, the evidence and the stores are unchanged.

**Cause.** Hosts report their data only once they have started from those two files. Each marks the end of its event logs before it starts the
service that carries both its report and its events.

**Open.** A fix needs a read-only step in the hosts' start protocol, before the attempt begins. It was not attempted.

**Test.** `refusal_on_several_hosts_keeps_the_start_files_and_the_event_logs` is expected to fail.
