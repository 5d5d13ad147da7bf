# A cut of about a second made a healthy host count as unreachable

**Found by.** An independent test of verdicts, by a model.

**Symptom.** Under `--clock wall`, only host 0 of five was cut off, so that its links were silent for about a second. In 9 of 36 cuts the summary named another host as `host-unreachable`.

**Cause.** [An earlier fix](short-cuts-blame-healthy-hosts.md) selected unreachable hosts from the cuts of over a second alone. If only one link exceeded that limit, its two ends tied.

**Fix.** Of two hosts with equally many long cuts, the one with more short cuts counts as unreachable.

**Where else.** `message-loss` is selected from all remaining cuts, whatever their length. The failover on the protocol clock is unchanged.

**Test.** `single_long_cut_of_a_cut_off_host_is_not_attributed_to_its_peer`, which was not run without the fix. The script passed 2 of 2 times, with 24 cuts.

**Cost.** None.
