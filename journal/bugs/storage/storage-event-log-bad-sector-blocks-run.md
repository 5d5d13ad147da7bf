# A bad sector in an event log or in `events.store` blocked every `resume`

Found by an independent test of storage, by a model.

**Symptom.** Each `resume` ended with "Input/output error".

**Cause.** Only the store told a bad sector from a failed disk.

**Fix.** Both files use the store's reads, so a confirmed bad sector is corruption, which they already survive. The log's writer replaces a bad first or last page.

**Where else.** A node's `secrets.json` cannot be rebuilt on one machine, and its error names the file.

**Test.** `bad_sectors_in_the_event_log_and_the_fingerprint_are_corruption_and_no_error`, which was not run without the fix. The script passes for both files.

**Cost.** None.
