# A lasting slow builder bid by an unmeasured budget

**Found by.** An independent test of the core, by a model.

**Symptom.** A builder that a `slow-builder` fault slowed to 859 ms won none of 200 slots. With the same time from `builders.speeds`, it won 89.

**Cause.** The range of proving times that decides whether the budget is measured left out faults, although builders foresee a lasting slowdown.

**Fix.** The range includes every slowdown that a builder foresees. A fault that is injected during a live run comes after the pilots, which the manual states.

**Cost.** Such runs have the budget's pilots.

**Test.** `lasting_slow_builder_wins_as_often_as_one_of_that_speed` in `crates/virtual/tests/theory/bids.rs`. It was seen to fail without the fix.
