# A corrupt snapshot certificate hid a corrupt snapshot shard

**Found by** an independent test of storage, by a model.

**How it showed.** With both files corrupt, a running validator stayed `ready` and did not repair the shard.

**Cause.** The store took the id of the lost snapshot from the stored certificate, and reported nothing without one.

**Fix.** The scrub verifies both files, and the store writes the certificate again from memory before it looks for the shard.

**Where else.** A corrupt certificate beside an intact shard also went unnoticed until a restart, and is restored in the same way.

**Tests.** `corrupt_snapshot_certificate_is_restored_and_hides_no_lost_shard`. The script passes.

**Cost.** One more small read in every eighth slot.
