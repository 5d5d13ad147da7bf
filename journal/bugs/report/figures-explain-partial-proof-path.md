# `explain` showed the first system's proof as the whole proof

**Found by.** An independent test of research results, by a model.

**Symptom.** With a threshold of 2, the path of the proof ended at 114 ms, although the proof was released at 953 ms.

**Cause.** The path took each validator's first proof message, and a trace does not name the system.

**Fix.** The proof has no path if the threshold is above 1. The timeline and the arrivals still have its times.

**Cost.** That table is absent for such runs.

**Test.** `proof_has_a_path_only_if_one_system_completes_it` in `crates/study/inspect/tests/explain.rs`. It was seen to fail without the fix.
