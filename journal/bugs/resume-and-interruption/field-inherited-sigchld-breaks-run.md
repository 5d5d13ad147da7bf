# An inherited SIGCHLD setting broke a live run

**Found by.** An independent test with triggers from public bug reports, by a model.

**Symptom.** With SIGCHLD ignored, the run ended with "No child processes". With it blocked, the first `crash` fault stopped the clock.

**Cause.** Both settings survive `exec`, and nothing reset them.

**Fix.** Every command but a node resets SIGCHLD and clears the signal mask before it starts a thread. That also unblocks SIGINT and
SIGTERM, and the nodes inherit the result.

**Tests.** `live_run_resets_an_inherited_sigchld`. The finder's script passes.

**Cost.** None.
