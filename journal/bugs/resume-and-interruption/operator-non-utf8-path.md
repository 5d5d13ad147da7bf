# A live run failed below a path that is not UTF-8

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** The nodes started, and then the run and every `resume` exited with 3.

**Cause.** `endpoints.json` names the nodes' directories, and JSON cannot hold such a path.

**Fix.** The preflight of every host refuses the path, also behind a symbolic link, before anything is written. A lossy conversion would
have given clients a wrong path.

**Tests.** `live_run_refuses_a_path_that_is_not_utf8`. The finder's script passes.

**Cost.** None.
