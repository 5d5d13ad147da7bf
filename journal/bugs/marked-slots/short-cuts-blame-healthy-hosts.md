# Scheduling delays made healthy hosts count as unreachable

**Found by.** A model, which read the code for tests that the marks of short cuts could make flaky.

**Symptom.** Under `--clock wall`, one of five hosts is dead, and the other four miss each other's heartbeats for 300 ms. Healthy hosts were then recorded as
`host-unreachable`, which excuses failed retrievals, for 4 s before and after. It was not seen on a cluster.

**Cause.** The hosts were selected from short and long cuts together, and a selected host counted as unreachable if any of its links had a long cut. Its link to the dead host had one.

**Fix.** Unreachable hosts are selected from the long cuts alone. The remaining links give `message-loss`.

**Where else.** The failover on the protocol clock has no short cuts.

**Test.** `short_cuts_among_healthy_hosts_do_not_make_them_unreachable_in_place_of_a_killed_one`, which does not compile without the fix.

**Cost.** None.
