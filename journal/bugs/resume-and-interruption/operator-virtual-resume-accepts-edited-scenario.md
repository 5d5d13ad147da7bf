# A virtual `resume` ran an edited `scenario.toml`

Found by an independent test of the operator's tools, by a model.

**Symptom.** `resume` ran the edited experiment from slot 1, and sealed it. `check` then exited with 0.

**Cause.** Only `check` compared the file with its seal. The earlier fix for the live engine compared it with `genesis.json`
instead.

**Fix.** `resume`, `fork` and `explain` call `verify_input_files` first, on both engines. It refuses with status 2, names the
setting and changes no file. A virtual run also seals its `inputs.bin`, or the absence of one.

**Test.** `changed_files::edited_inputs_of_a_virtual_run_are_refused_and_change_no_file`. It was not run without the fix; the
bug's script failed before it. Three tests had edited these files to imitate another build. They now write a matching seal, and
keep their assertions.

**Cost.** The three commands read the recording once more. `fork` and `explain` no longer accept an edited run.
