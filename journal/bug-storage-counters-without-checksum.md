# `time-bound.json` and `audited-slot.json` have no checksum (open)

**Found by** a review of the storage fixes, by a model.

**How it shows.** A flipped bit that turns one digit into another is accepted. By the code, a wrong bound makes a restart skip slots or take the directory for an old copy,
and a raised audited slot lets validators delete shards before their audit. Neither was run on a cluster.

**Cause.** Each file is a bare JSON number.

**Why it is open.** No fix was attempted. It changes two stored formats and needs a migration.

**Tests.** `corrupt_time_bound_is_not_accepted` and `corrupt_audited_slot_releases_no_unaudited_shard` are expected to fail.
