# `resume --no-launcher` ended the hosts that the user had started

Found by an independent test of `resume`, by a model.

**Symptom.** After a killed `resume` with a launcher, the next one released the user's waiting hosts, and then waited for them.

**Cause.** The restore of the start files released every waiting host if the killed command had a launcher.

**Fix.** The backup records the hosts' addresses. The restore releases no host if the killed command has kept them, or if the current command
has `--no-launcher` with `--hosts` or `--first-port`. A command with a launcher still releases the hosts at its own addresses.

**Cost.** It caused [a regression](tlast-no-launcher-adopts-mistyped-hosts.md), which is fixed.

**Test.** `hosts_that_the_user_starts_after_a_killed_resume_keep_running`, which failed with the program from before the fix.
