# A flipped bit in `supervisor.log` and a power cut lost acknowledged transfers

**Found by.** An independent test of storage, by a model.

**Symptom.** On one machine, a bit flipped in an old entry of the host's log, and the power failed later. `resume` exited with 0, and two to four transfers that had got 202 were unknown.

**Cause.** The reader stopped at the first invalid frame and took the rest for a torn tail. The shorter log still counted as the only voter's, so the coordinator's lagging copy was adopted.

**Fix.** Each frame now has the length of the prefix that was durable when it was written (format 2). An invalid frame inside such a prefix is damage, and so is an archive that does not match.
An intact later frame alone would not do, because a power cut can tear one of several unsynced frames. A frame of format 1 has no length, so there it does count.
A damaged log keeps its intact prefix, but has no vote until a generation has completed it. If that leaves no majority, `resume` names the files, and `--lost-hosts` continues from the other logs.

Damage in the frames of the last sync still looks torn. It loses no acknowledged input, because [the coordinator has those too](../restored-copies/lead-restore-of-two-hosts-loses-transfer.md).

**Cost.** About 3 bytes a frame. On one machine, a damaged log needs `--lost-hosts 0`. Version 0.6.0 cannot read format 2.

**Tests.** `invalid_frame_is_damage_only_if_a_later_one_follows_its_sync`, `flipped_bit_leaves_older_versions_or_a_shorter_log_that_is_damaged_if_writes_follow` and
`damaged_log_of_the_only_voter_is_refused_until_its_host_is_declared_lost`. All three failed with the check disabled.
