# A shorter fork dropped a fault command

**Found by.** An independent test of the clients, by a model.

**Symptom.** After `fault withhold-proof --slots 8-26`, `fork --slot 20 --set slots=25` had no no-ops from slot 8 on, and exited with 0.

**Cause.** A command that is invalid for a scenario counts as committed too late. The fork applied that test to its own scenario.

**Fix.** The source's scenario decides which commands took effect. A fork that one of them does not fit is refused, and the command is not clipped.
Test: `fork_of_another_length_has_the_commands_of_its_source_or_is_refused`.
