# Small state files had no checksum

**Found by** a review of the storage fixes, by a model.

**How it showed.** A flipped bit that turned one digit into another was accepted. By the code, a wrong `time-bound.json` made a restart skip slots or take the directory for an
old copy, and a raised `audited-slot.json` let validators delete shards before their audit. Neither was run on a cluster.

**Cause.** Each file was a bare JSON number.

**Fix.** Each is an object that starts with a CRC-32. A corrupt bound is an error that names the file, and a corrupt audited slot releases nothing. A bare number is
still read; no flipped bit turns an object into one.

**Where else.** `disk-fault.json`, `plan.json` and `state.json` have the checksum too. `clock-<attempt>.json` stays a bare number, because the manual gives it to
clients, and every `resume` that starts nodes chooses a new value. Beside running hosts, [their value decides](../restored-copies/restore-clock-file-steps-hosts.md).

**Tests.** `corrupt_time_bound_is_not_accepted` and `corrupt_audited_slot_releases_no_unaudited_shard`, which failed before, `every_flipped_bit_is_detected`, and
`plan_with_a_changed_digit_is_not_accepted`, which was not run without the fix.

**Cost.** A script that reads one of the two numbers takes it from `value`. An edited `plan.json` is refused until its `checksum` is removed.
