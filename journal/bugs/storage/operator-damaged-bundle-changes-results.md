# A flipped bit in `bundle.json` changed the results, with exit status 0

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A host or a new coordinator ran another seed or proving cost than the others.

**Cause.** The bundle, `genesis.json` and the secret files had no checksum.

**Fix.** They have the checksum of `plan.json`, as format version 4. Files without one still open.

**Tests.** `flipped_bit_never_changes_the_contents` in `genesis.rs` flips each bit of such a file. It failed without the check.
