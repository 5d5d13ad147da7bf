# Differences that remained on one machine model

**Found by.** `slotsim fuzz --engine live`. Five of about the first 20 seeds differed. To find a cause, we traced both runs, removed the ids, and took the
earliest event of any node that differed.

| Cause | Fix | Test |
|---|---|---|
| A live node skipped timers that the core called obsolete, but a builder acts after every timer. | The model discards them on both engines. | The next one |
| Our first fix still discarded such a timer early. A demand timer is obsolete only while its slot's block is the tip. | The timer stays queued, and only causes no grant. | `timer_that_was_obsolete_for_a_while_is_delivered` |
| Two builders' empty payloads have one real commitment, and had two modelled ones. This probably explains the prototype's cases with nearly empty payloads. | A modelled commitment depends on what the real bytes depend on. | `empty_payloads_of_two_builders_are_one_payload_on_both_engines` |
| A clock step at the instant of a restart reached the new node on the virtual engine. | A node that is down gets no step. | `clock_step_at_a_restart_reaches_no_node` |
| The row of an empty slot described the block with the higher id, if two had equally many prevotes. Virtual runs with another chain id showed it in 1 of 290 seeds. | The voters break the tie. | `row_of_a_slot_with_two_blocks_does_not_depend_on_their_ids` |
| A row's delays used the faults of the builder whose proposal sorted first, which simultaneous proposals decide by id. | They use those of the row's own block. | The same |
| Two candidates proposed one builder's bids at one instant, so the voters did not break the tie. Another chain id showed it in 1 of 1,940 further seeds. | The times of the blocks' later milestones break it. | `row_of_simultaneous_proposals_does_not_depend_on_their_ids` |
| Two payloads with equally many generated transfers lead to one real state, and led to two modelled ones. A builder finds states by their roots, so it needed the second payload only in the model. | A modelled root depends on the number of transfers. | `post_states_of_two_payloads_are_equal_on_both_backends_or_on_neither` |

An independent test by a model found a false rollback. A live node that restarted during a pause logged the status of a node that had not started, which is
"caught up at slot 0". No client saw it, because the API was paused. `node_that_restarts_in_a_pause_reports_no_status_before_its_start` tests the fix.

**What remains.** A client's transfer in only one of two such payloads makes their real states differ, so it can change what that builder does. We have not reproduced this.
The fix would be to find states by their block instead of their root.
