# A certificate that one validator held cost the next slot

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model.

**Symptom.** A proposer showed its prevote certificate to one validator and stopped. With exactly a quorum left, the next block had no quorum.

**Cause.** That validator was locked on the block. The next proposer and the builders learned of it too late, and extended its parent.

**Fix.** O7: each holder sends the certificate to the next candidates at the deadline, and they pass it to the builders. [Down relays](known-down-relays-lose-slots.md) extended the rule.
On the live engine, a deadline that may send it holds the clock's gate. Otherwise, with clock skew, a recipient would handle it after a deadline that it preceded.

**Test.** `successor_extends_a_block_whose_certificate_one_validator_holds`, which the mutant `o7` fails, and `deadline_holds_the_gate_only_until_its_slot_has_a_vote_certificate`.

**Cost.** Nothing is sent while blocks get their vote certificates.
