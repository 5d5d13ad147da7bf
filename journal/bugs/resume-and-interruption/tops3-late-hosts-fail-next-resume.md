# The late hosts of a killed `resume` failed the next one

Found by an independent test of the operator's tools, by a model.

**Symptom.** A `resume` that followed a killed one during its `ssh` logins exited with "Address already in use".

**Cause.** Each host was started twice, and the process without the port reported its error as that of the host.

**Fix.** A process that fails before it listens reports nothing to the coordinator if another process of the run answers at its address. It still prints its error.
The exit of a launcher no longer ends the start while every host answers.

**Cost.** The host that has come up first keeps its `--host-directory`, even if the next `resume` names another.

**Test.** `second_process_of_a_host_does_not_end_the_start`, which failed with the program from before the fix. The change for launchers has no test of its own.
