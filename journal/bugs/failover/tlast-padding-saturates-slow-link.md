# The supervisor's padding saturated a slow link, and stopped a run without a fault

**Found by.** An independent test of the fixes on several hosts, by a model. No release had it.

**Symptom.** With 16 hosts and a coordinator's uplink of 512 kbit/s, 3 of 3 runs stopped with status 3. Before, they finished in 12 to 23 s.

**Cause.** [The fix for lost large packets](large-packets-from-coordinator-hang-run.md) padded a request on each connection to 9 kB every 2 s, and every retry. That is up to 74 kbit/s a host, and congestion
caused further padded retries. The packets were not traced.

**Fix.** We removed the padding, because this bug needs no fault, and the other one now ends with its cause. Padding only one connection for each pair, or less often with more hosts, was not tried.

**Test.** None of the project. The code is that of before the padding.
