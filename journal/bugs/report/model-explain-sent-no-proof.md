# Explanations omitted the setting that decided the slot

**Found by.** Independent tests of the protocol and of the report, by models. "The builder sent no proof" stood above a timeline with one system's proof, or with a
replayed proof. The page named only the observation deadline and the quorum where the payload deadline or the committee's threshold had decided.

**Cause.** Each reason had one sentence, and the page did not get those settings.

**Fix.** The page and `explain` have a sentence for each of the two cases, and name the payload deadline and the thresholds of the proof systems and of the committee.
No result changes.

**Test.** Two tests in `crates/study/report/browser/decisive-facts.test.mjs` check both outputs. They failed without the fix.
