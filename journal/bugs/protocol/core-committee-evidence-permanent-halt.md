# A committee's false evidence halted the chain

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** Under `committee`, liars completed `timely` evidence for a withheld payload. No block was saved while they lied or were down.

**Cause.** That evidence outranked every `noop` bid without `late` evidence, which needed one of the same signers.

**Fix.** `committee` has [the fallback to `noop`](core-withheld-payload-permanent-halt.md) too, and its evidence does not count as a source of the data. In such a slot a `noop` bid waits a quarter of the prevote round instead of half.

**Test.** The fuzz case `committee-evidence-without-payload`. The script passes.

**Cost.** The slot right after the block can still be lost.
