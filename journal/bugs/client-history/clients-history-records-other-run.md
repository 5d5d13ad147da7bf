# `slotsim-history record` followed another run on the same ports

**Found by.** An independent test of clients, by a model.

**Symptom.** Started for an interrupted run, it recorded the run that had taken its ports, sent it transfers and exited with 0.

**Cause.** It took the genesis from whichever process answered, and `endpoints.json` did not name the chain.

**Fix.** Each entry of that file has `chain_id`, and the client waits for a node of that chain.

**Where else.** `follow_records.py` makes the same comparison.

**Test.** `genesis_of_another_run_on_the_same_ports_is_not_accepted`, which does not compile without the fix. The script passes.

**Cost.** A further key in `endpoints.json`. A file of an earlier version is not protected until its run is resumed.
