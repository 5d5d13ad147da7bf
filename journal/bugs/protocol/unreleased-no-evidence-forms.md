# No evidence formed beside a lying third and a slow validator

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model. Fuzz seed 23005737 is of the same kind.

**Symptom.** An honest proposer's slot was lost as `no-evidence`, also on 0.4.0.

**Cause.** Of ten validators, three sign observations of a block that does not exist. A fourth is slow, and lacks the parent at the deadline. The builder gives its payload to three of
the other six. Evidence needs four equal views, and the proposer had three of each. If the liars claim `timely` instead, only `proven` has evidence, and three shards do not rebuild the payload.

**A wrong conclusion.** We first held that no rule closes this, because the thresholds cannot be lower and the seventh view "does not arrive within its slot". The thresholds are indeed
minimal, as the mutants `o3-timely-threshold` and `o3-late-threshold` show. But the slow validator gets the block shortly after the deadline, and merely signed nothing before the next one.

**Fix.** A validator that had no block of the slot at its deadline signs a `late` uncertified view when one arrives (O4). That view is true, and the validator would sign the same one at the next deadline.

**What no rule closes.** If that validator's view cannot reach the proposer in time, only six validators are honest and connected, and progress needs seven. Three `timely` views may all be false, and so may three `late` ones.

**Test.** The case `no-evidence-forms` fails without the fix. Its mutant is `o4-late-block`. The shrunk seed passes too. The exhaustive models pass, but they leave uncertified blocks out.

**Cost.** One more flush and signature for a block that arrives after its deadline.
