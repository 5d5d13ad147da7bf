# One failed read of an intact checkpoint disturbed the run

**Found by** an independent test of storage, by a model.

**Symptom.** One read of a checkpoint object failed with `EIO` during `resume`. Every node restarted from its disk, which deleted the
checkpoint, and no message named the error.

**Cause.** The host counted every error as damage: in the verification of a part or a store, in the preparation of the replay, and in the
reading of a store's stamp and directory. The deletion of old parts took an unreadable header or directory for an absent one, and then
deleted the objects of the part that it should keep.

**Fix.** Only an absent file or invalid contents count as damage. The host repeats any other failed read for 3 s. A part that stays
unreadable is copied from another host, so a bad sector does not stop a run that has a second copy. Otherwise the host gives the
supervisor no answer, and the run stops with the error.

**Cost.** A store file that is unreadable as a whole and for good now stops its host until the operator deletes it. Before, the store was
renamed and rebuilt. A single bad sector still counts as damage.

**Tests.** `io_errors::unreadable_checkpoint_is_kept_for_the_next_resume` failed with the program of 0.6.0, and
`part_that_cannot_be_read_is_neither_damaged_nor_deleted` without the fix. `unreadable_file_is_an_error_and_no_loss` and
`only_an_io_error_is_retried_and_only_invalid_data_is_discarded` use the new functions.
