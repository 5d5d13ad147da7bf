# A live run stopped because a store's directory vanished while its outage was recorded

**Status.** Open. No fix was tried.

**Found by.** Live fuzz seed 600042, once, on commit de790e60 and a loaded machine. Five repetitions passed.

**Symptom.** The host ended with "cannot record the outage of node 4: cannot sync ./nodes/validator-4/data: No such file or directory". The run exited with 3 and wrote no results. `resume` was not tried.
The case erases that validator's disk in slots 26 to 30, and the fuzzer kills processes.

**Cause.** It was not traced. `HostedStores::write_stamp` creates the directory if it is absent, so something else probably moves it between that test and the sync, such as a replay or a rebuild.

**Test.** None, because the race is not known.
