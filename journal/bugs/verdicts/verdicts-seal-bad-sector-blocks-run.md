# A bad sector in a store kept a finished run incomplete

**Found by.** an independent test of verdicts, by a model.

**Symptom.** One unreadable page in a validator's `log-0` made the run and every `resume` end with `Input/output error`. Version 0.4.0
exited with 0.

**Cause.** The final seal read every store's identity, logs and snapshots, and any error was fatal.

**Fix.** The seal omits a store that it cannot read, also under `host-data/`. The change is that of
`../storage/storage-failed-final-sync-loses-results.md`.

**Tests.** `final_seal_omits_only_the_unreadable_store`. The unchanged script passes.

**Cost.** `check` does not notice a later change to the identity, logs or snapshots of that store.
