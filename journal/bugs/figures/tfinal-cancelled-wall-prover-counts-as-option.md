# On the wall clock, a cancelled prover counted as an exercised option

**Found by.** An independent test of the fixes of the figures, by a model.

**Symptom.** Under `--clock wall` with all clocks 45% ahead, `option_exercised` was true for a proof that the next block had cancelled.

**Cause.** The wall driver logged `ProverCpu` whenever a prover's threads ended, and never `ProverKilled`. A cancelled proof therefore counted as computed and withheld.
On a real network the threads also end before the modelled finish, so a proof that reached its builder too late, or never, could count as timely.

**Fix.** The driver logs `ProverKilled` with the `ProverCpu` of a proof that the next block cancels, during its burn or after it. It logs the `ProverCpu` of any other proof when the node
receives that proof, as the other drivers do.

**Other omissions.** None was found. The wall driver, the agent or the coordinator logs every other kind of measurement that the machine model logs. A killed process logs no
end of its provers, which then count as unfinished.

**Tests.** `proof_that_the_next_block_cancels_during_its_burn_is_logged_as_killed`, `proof_that_the_next_block_cancels_after_its_burn_is_logged_as_killed` and
`proof_is_logged_as_finished_only_when_the_node_receives_it` of `slotsim-node` failed without the fix. The run of the symptom was not repeated.

**Cost.** A builder that is killed between the end of a burn and the modelled finish no longer reports that proof's CPU time.
