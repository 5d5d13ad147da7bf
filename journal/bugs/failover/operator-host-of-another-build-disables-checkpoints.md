# A host with another build silently disabled checkpoints

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One of three hosts had its own compilation of the same release. No checkpoint completed, retention deleted nothing, and the
loss of a host ended the run for good. Nothing warned of it.

**Cause.** Only the build that has written a checkpoint can read it, but only a join compared the builds.

**Fix.** The plan names the coordinator's build, and a host of another one exits at its start with that cause. During a run that is the
loss of this host. `resume` and a standby refuse running hosts of another build before they change anything. The wall clock has no
checkpoints, and still accepts any build of the release.

**Cost.** Every machine of a run on the protocol clock needs a copy of one binary.

**Tests.** `other_build::host_of_another_build_is_refused_at_its_start` and
`other_build::coordinator_of_another_build_leaves_the_running_hosts_alone`. Both failed with the program of 0.6.0.
