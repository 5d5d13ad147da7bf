# After a power cut, `--ssh` kept starting an empty copy of the binary

**Found by.** An independent test of deployments, by a model.

**How it showed.** On XFS the copy had length 0 after the cut. The shell ran it as an empty script, and `resume` timed out.

**Cause.** The copy was renamed without a sync, and later accepted because it existed.

**Fix.** Each launch compares the copy's `cksum` with that of the running program, and replaces a copy that differs. A new copy is synced and verified before its rename, and a failed one is deleted. An intact copy that another
machine has installed meanwhile is not replaced. A CRC suffices, because [the owner is verified](field-ssh-runs-foreign-file.md).

**Cost.** Each launch reads the binary once on both machines.

**Tests.** `damaged_copy_is_replaced` and `incomplete_copy_leaves_no_file` in `remote/ssh.rs`. Both failed without the checksum.
