# A refused fault command changed later rows

**Found by.** An independent test of the clients, by a model.

**Symptom.** `slotsim fault` for the next slot exited with 2, "too late to apply". The command stayed in the input log, and changed the draws of a later one.

**Cause.** The log chooses a command's time at its commit. The coordinator refused the command after that, by a stricter test than the log's readers apply.

**Fix.** A committed command that the readers apply is reported as accepted, with a note that it affects no slot.
Test: `command_that_the_log_takes_too_late_is_not_reported_as_refused`.
