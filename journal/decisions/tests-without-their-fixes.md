# Do the tests of 0.6.0's fixes fail without them?

Nobody had seen these tests fail. A model undid the fixes in one build of 4acd129c, and ran the tests. Each passes on the unchanged build.

| Fix | How it was removed | Tests that failed |
|---|---|---|
| The committee's sample | The old stride | `committee_is_a_uniform_sample`, `false_observers_capture_committees_with_the_hypergeometric_tail` |
| The bids | No pilot runs | 10 of the 12 in `theory::bids`, and `both_engines_bid_with_the_measured_proving_budget` |
| `lazy_degree` | The old minimum of a quarter | `heartbeat_announces_a_payload_to_lazy_degree_peers` |
| Data files | No refusal of row names, units or footers, no description, and the old choice between a matrix and pairs | All six tests of that commit, and `footer_with_an_unknown_label_and_outdated_numbers_is_no_block` |
| `timing.speedup` | The key is ignored, and is not required | `speedup_decides_the_speed_of_the_network_and_the_nodes_and_no_deadline`, `summary_has_the_speedup`, `refuses_invalid_input` |
| Signals and file systems | The binary of 0.5.0 | `warning_of_a_batch_system_does_not_kill_a_run`, `file_system_in_memory_counts_as_memory_and_needs_no_size` |
| The Slurm scripts | The guide of 0.5.0 | They had no test. Both new tests of `test_batch_scripts.py` fail. |

The test of the file system fails at its first assertion, about the missing size. Its assertions about memory were therefore not seen to fail.
The tests of sweeps that another build continues were not checked.

Removing several fixes at once can hide a failure. The test of a builder on a slow downlink passed in that build, because it sets `timing.speedup`. Its scenario fails on the binary before its own fix.
