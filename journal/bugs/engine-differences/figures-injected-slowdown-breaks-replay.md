# After an injected `slow-builder` fault, a replay had other bids

**Found by.** An independent test of research results, by a model.

**Symptom.** `explain` exited with status 3, and a fork without changes had another builder or bid in 9 slots before its own. No release had this bug: it came with the pilots that allow for a lasting slowdown.

**Cause.** A live run calibrates before any fault command. A replay calibrated a scenario whose schedule already had the commands, and so measured a budget that the run had not.

**Fix.** The calibration resolves every period from its settings, which have no commands. That covers `explain`, `fork` and `resume`, and commands that end a scheduled fault.

**Cost.** The settings are resolved once more, as they are for each pilot.

**Test.** `fault_commands_do_not_change_the_calibration` in `crates/virtual/tests/theory/bids.rs`. It was seen to fail without the fix.
