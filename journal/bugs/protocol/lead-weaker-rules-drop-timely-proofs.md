# The weaker rules drop timely proofs while validity holds

**Found by.** An independent test of the protocol, by a model.

**Lead.** Under `frozen-only`, with `omit-proof`, 5 of 19 validators equivocating and a `delay` of 62 ms, timely proofs are dropped, and validity is reported to hold.

**Trace.** Blocks 3 and 21 are dropped. In both cases an equivocating proposer empties the next slot, and every builder omits the proof in the slot after. Under this rule a view binds only in the next slot, so the validators
accept the only outcome on offer. Version 0.4.0 drops three proofs in the same scenario.

**It is no bug, and no false pass.** Validity restricts the post-states that are accepted, and a no-op accepts none. Only `view-merge` also promises to keep a timely proof, and only there is a drop a violation, as in 0.4.0.
The run hides nothing: the summary prints `2 timely-proof-dropped`, and both rows have that reason. The manual's page on voting rules now says so.
