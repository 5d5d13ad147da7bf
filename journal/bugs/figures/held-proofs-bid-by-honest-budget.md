# With several proof systems, rational builders bid by the budget of honest ones

**Found by.** A model that read the code.

**Symptom.** The last of several proofs was complete only after `decision_time`. With two proofs of 1 MB on an uplink of 20 Mbit/s, builders assumed 81% for 30 blocks of which 43% were proven.
With three proofs on a fast uplink, they assumed 10% for 50 blocks of which 56% were proven.

**Cause.** The chance was the lower of two: that of an honest builder, whose first proof leaves early, and that of a release of all proofs at once. Neither describes a held proof that is
followed by another. It delays that one on a slow uplink, and opens the congestion windows for it on a fast one.

**Fix.** If a proving time can exceed `decision_time`, a further pilot holds the proofs and measures the budget from that time on, relative to `release_probability`.

**Failed attempt.** That pilot first narrowed its range in three rounds, like the others. If 57% of the early proofs were late too, its first 12 slots chose a range beyond the threshold,
and builders assumed 44% for blocks of which 3% were proven. It now has one long round unless early proofs are certain.

**Cost.** Up to 172 further pilot slots.

**Test.** `chances_match_outcomes_if_a_held_proof_precedes_the_last_one` in `crates/virtual/tests/theory/rational.rs`. It was seen to fail without the fix.
