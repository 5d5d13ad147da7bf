# Did c157985 narrow the promise about successors, or the fuzzer's draw?

**Found by.** A model that read the commit.

**The draw became wider.** In 0.4.0 and d7211fa the slow validator's delay always ended before each deadline, so it never relayed observations late. Since c157985 it does if the number of slots is even, which is 11 of the 21
equally likely values. The other cases keep the old delay. No requirement differs between the two.

**The promise itself is the same sentence in all three versions.** These sentences were added around it:

| Addition | Finding | Now |
|---|---|---|
| The promise "needs Q running validators, and gossip that does not overload the links". | Narrower than d7211fa, because a builder can cause an overload. | Deleted. |
| A late proof of 4 MB can cost a later slot. This came with a later commit. | [A bug](../gossip-and-links/gossip-late-large-proof-empties-later-slot.md). | Fixed and deleted. |
| Packet loss can leave a connection less than one payload and one proof a slot. | Those hops exceed the bound, and [slots are lost without any attack](../gossip-and-links/lead-lossy-whole-gossip-empties-slots.md), also in both earlier versions. | Listed as outside the bound. |
| A third lies, and a further validator's view does not reach the proposer. | That view exceeds the bound, and [no rule can form evidence](unreleased-no-evidence-forms.md) without it. | Listed as outside the bound. |
