# A standby exited at the directory of a suspended coordinator

Found by an independent test of the operator's tools, by a model, and reproduced on the real programs.

**Symptom.** A standby shared the directory of a coordinator that got SIGSTOP. It exited with 2 and "is in use", so nothing replaced the coordinator when that was killed later.

**Cause.** Only the error of a replaced coordinator made the standby wait again.

**Fix.** The standby warns, waits for the lock of the directory, and then stands by again. It also takes that lock before it adds joined hosts to the directory's bundle.

**Limit.** It cannot take over while the process holds the lock, because that process would write to the same files once it continues. It does not follow the hosts during that wait.

**Test.** `standby_waits_for_the_directory_of_a_suspended_coordinator` failed without the fix.
