# Builders on lossy links delay the recovery of the others

**Found by.** An independent comparison of versions, by a model.

**Symptom.** All four builders lose their disks, and the first three lose 30% of their messages. 24 slots are empty, against 7 on d7211fa.
The finder also saw a failed retrieval on the overloaded links, which violated availability. That scenario no longer shows it, and we did not trace why.

**Cause.** Not traced. The fourth builder probably pauses for the first three, under [the rule for slow replays](bug-builders-replay-under-packet-loss.md).

**Status.** Open. No fix was tried, for lack of time.

**Test.** `builders_on_lossy_links_cost_at_most_15_slots` is expected to fail.
