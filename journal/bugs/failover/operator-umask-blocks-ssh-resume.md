# Under umask 002, `resume --ssh` refused the directory that `host --join` had created

**Found by.** An independent test of the operator's tools, by a model. The fix of field-ssh-runs-foreign-file caused it.

**How it showed.** `resume` exited with 2 after `--host-timeout`. Its first error advised `chmod go-w`, and named no machine.

**Cause.** `--ssh` refuses a directory that the group can write, and a host created that directory with the user's umask.

**Fix.** A host creates the parents of its own directory with mode 755. The errors of the remote script name their machine.

**Test.** `host_creates_a_private_directory_under_any_umask` in `tests/cli/launcher_options.rs` failed without the fix, and passed 20 times under load.
