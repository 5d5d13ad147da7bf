# `resume` never ran the launcher while one host survived

**Found by.** An independent test of several hosts, by a model.

**How it showed.** After the machine of the coordinator and host 0 rebooted, each `resume` timed out and advised `--lost-hosts`.

**Cause.** One running host made `resume` skip the launch. The launcher restarted hosts only after a generation had started, and that generation needed them.

**Fix.** Before the admission, the launcher starts each known host whose machine refuses connections, once. It does not repeat a start of its own, because that host may still wait in a queue or for its copy.

**Not changed.** A standby still needs a majority before it takes over, so it starts no host while most are down. `resume --bundle` does.

**Tests.** `resume_launches_a_dead_host_while_another_still_runs` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
