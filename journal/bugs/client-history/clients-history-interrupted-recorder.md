# An interrupted recorder left a correct run incomplete

**Found by.** An independent test of the clients, by a model.

**Symptom.** With retention, `slotsim-history record` exited with 3 after an earlier session had ended at Ctrl-C. It also exited with 3 right after a suspension of 17 s.

**Cause.** The recorder handled no signal, and stored its state only at the regular end of a session. Its idle timeout included the time of a suspension.

**Fix.** SIGINT and SIGTERM end the session as `--timeout` does. A second test found that SIGHUP, or the repeated SIGTERM of timeout(1), still lost the state. SIGHUP is now ignored, and no repeat ends a session early.
The idle timeout counts polls. After SIGKILL the state is still not stored, and validity is then rightly incomplete.

**Tests.** `signal_stops_the_recorder_like_its_timeout` and `idle_timeout_counts_only_the_time_in_which_the_recorder_runs`.

**Cost.** The command checks the history after Ctrl-C, unless it gets another signal then.
