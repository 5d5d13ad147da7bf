# Builders on lossy links delayed the recovery of the others

**Found by.** An independent comparison of versions, by a model. [The pause for slow replays](builders-replay-under-packet-loss.md) caused it, so no release has it.

**Symptom.** All four builders lose their disks, and the first three lose 30% of their messages. 24 slots were empty, against 7 on d7211fa.

**Cause.** The fourth builder paused its replay for any three that sent heartbeats, however far behind they were.

**Fix.** A builder's heartbeat names the slot of its saved state. The pause counts only the builders that are at least as far, and have advanced in the last two slots.
The table has the mean number of empty slots, with 2 MB payloads and 0.1% packet loss. The last three columns have a restart in slot 254.

| The pause counts | The finder's case, 20 seeds | 3 of 8 builders lose 30%, 12 seeds | 3 of 4 are delayed by 1.5 s, 6 seeds | 40 equal builders, 12 seeds |
|---|---|---|---|---|
| Nobody (d7211fa) | 17 | 24 | | |
| Every builder with heartbeats | 22 | 51 | 45 | 22 |
| The same, if one is as far | 14 | 38 | 9 | 22 |
| Those that are as far | 14 | 24 | 9 | 20 |
| Those that also advance (the fix) | 13 | 21 | 9 | 18 |

**Where else.** The other delays of C6 follow from the uplinks' rates, and do not grow under loss. In one seed, a `false-sync` validator supplied the chain with a forged vote certificate, and the
builder fetched the payloads of those unsaved blocks one at a time. That cost a sole builder 14 slots instead of 3 in 2 of 24 seeds. Sending it the tip's certificate fixed both, but so does the parallel
fetch of bd4d035, so we kept only the test `chain_without_a_vote_certificate_does_not_delay_the_replay`.

**What remains.** The finder's links are overloaded before the restart too, and some seeds have up to 31 empty slots even with the pause switched off.
Such links can also fail a retrieval, which the checker reports as a violation of availability, as on d7211fa.

**Test.** `builders_on_lossy_links_cost_at_most_15_slots` was expected to fail before.

**Cost.** None in messages or formats. Builders that lie about their progress can cause the pause, but cannot lengthen it.
