# `resume --bundle` could not start a host that had joined since the bundle was copied

**Found by.** An independent test of several hosts, by a model.

**How it showed.** It started hosts 0 to 2, waited for host 3, and then refused `--lost-hosts 3` as unknown.

**Cause.** The machines got their hosts from the bundle alone, and a refusal took the learned hosts out of the files again.

**Fix.** Until the admission, each host that a log names goes to the launcher's machine with its name, and [is started there](hosts-resume-does-not-launch-dead-hosts.md). After a refusal, `bundle.json` keeps the learned hosts, so `--lost-hosts` accepts them. Accepting any index instead was rejected, because a declared host weakens the checks for old copies.

**Limit.** A learned host is started only on the machine that it had, which `--launcher` must list. On other machines the user starts it with `--index`.

**Tests.** `resume_with_the_first_bundle_launches_a_host_that_only_the_logs_name` in `tests/cli/host_restart.rs`. It failed with the program of 0.6.0.
