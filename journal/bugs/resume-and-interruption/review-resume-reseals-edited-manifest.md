# `resume` sealed an edited `manifest.json` again

Found by an independent review, by a model.

**Symptom.** `check` reported the edit before `resume`, and no longer after it.

**Cause.** Each `resume` seals the manifest as it finds it, because another build adds itself to that file.

**Fix.** `verify_input_files` compares the manifest with its latest seal first. It accepts further `resume_build_ids` with their
format version, because a kill or a truncated recording can lose the seal that lists them.

**Test.** `changed_files::edited_inputs_of_a_virtual_run_are_refused_and_change_no_file`. It was not run without the fix; the
bug's script failed before it.

**Cost.** None.
