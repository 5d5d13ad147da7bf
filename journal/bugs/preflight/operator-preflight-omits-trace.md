# The preflight left out the trace and the results

Found by an independent test of the operator's tools, by a model.

**Symptom.** A traced run with the advised `--slots` filled its disk.

**Fix.** A run on one machine adds the estimate of the result files that sweeps already use, which has moved to `results`.

**Test.** `disk_estimate_includes_the_trace`. It was not run without the fix. The script passes.

**Cost.** The estimate of a trace is an upper one: the script's advice fell from 174 slots, of which about half fitted, to 42.
