# `--ssh` started no host whose login shell is tcsh

**Found by.** An independent test of the fixes to the start of hosts, by a model.

**How it showed.** "Illegal variable name", and status 2. [The check of the owner](field-ssh-runs-foreign-file.md) had caused it.

**Cause.** The remote script had apostrophes and backslashes, so its quoted form had escapes that a csh lacks.

**Fix.** The script has neither, and is one single-quoted word again.

**Tests.** `remote_command_has_only_quotes_that_a_csh_accepts` in `ssh.rs`. It failed with the earlier script.
