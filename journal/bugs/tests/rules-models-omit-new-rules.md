# The exhaustive models did not cover A8, A9 and the fallback to `noop`

**Found by.** A model that reviewed the fixes of the permanent halts.

**Cause.** The model of four validators checked safety only under `view-merge`, and no validator dropped a block in it.

| Rule | Coverage now |
|---|---|
| A8 | It only delays or withholds a proof. The action `Observe` already chooses for each validator and block whether the proof was on time, with or without the certificate. Every behaviour of A8 is one of those choices. |
| A9 | The action `Discard` calls `may_discard_block` at any time, as if a long stall had passed. A dropped proof is judged by the views that were signed, not by those that remain. The rule adds no state to the 143,507, and the mutant `a9-timely` fails the model. |
| O4's view of a block that arrives after its deadline | The model allowed it already. `certify_block` counts toward `late` evidence every validator whose view is not `timely`, in any later slot, whether or not it held the block or signed anything. That view is always `late`, so its signers are a subset of those. The model assumes that a `late` view never becomes `timely`, and `observe_late_block` freezes the slot before it signs. The view changes no lock and does not count toward R2. |
| The fallback | It only chooses among bids, and the adversary proposes both outcomes of every parent. `fallback_to_noop_keeps_agreement_shards_and_the_views_of_the_next_slot` runs that model under the three weaker rules, with a committee of four and a threshold of three. |

The models check safety. Directed tests and the fuzzer check that these rules make progress.

**Cost.** None at run time.
