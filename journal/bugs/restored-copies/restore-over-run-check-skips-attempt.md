# An interrupted start hid a restore over the run

Found by an independent test of backup and restore, by a model.

**Symptom.** `resume` accepted a backup that was copied over the run, and refused the run one attempt later.

**Cause.** It looked only for the clock file of the next attempt, and an attempt that ends during its start-up writes none.

**Fix.** It looks for the clock file of any later attempt.

**Where else.** Several hosts compare their data instead of these files.

**Test.** `refusal_names_its_cause_and_changes_no_file`, which was not run without the fix. The script passes.

**Cost.** None.
