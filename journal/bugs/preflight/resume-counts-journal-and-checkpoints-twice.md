# `resume` counted the host journal and the checkpoints twice

**Found by.** A model that ran the scripts of earlier bugs again.

**Symptom.** On a disk with 5% more space than the preflight asks for, a killed run was refused: "needs 53.2 MB, has 38.4 MB".

**Cause.** The estimate had gained the host journal, the checkpoints and the stores' undo data. The measurement of what a run already uses still covered only `nodes/`, up to an estimate without undo data.

**Fix.** The preflight also subtracts `hosts/` and the undo data, up to their estimates. A host deletes its previous journal before it creates the next, because the disk may not hold both.

**Test.** `disk_estimate_of_a_later_start_leaves_out_the_existing_journal_and_checkpoints`. The script that showed the bug now passes.
