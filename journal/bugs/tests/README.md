# Bugs: tests

- [A concurrent test takes the ports of a killed run](concurrent-test-takes-freed-ports.md)
- [Statements of the manual that the program contradicted](docs-wrong-statements.md)
- [The fuzzer's check of the last slot fails at random under permanent packet loss](final-status-under-packet-loss.md)
- [Tests that failed now and then](flaky-tests.md)
- [`full_disk_stops_only_that_node` failed once under load](full-disk-test-needs-cpu-time.md)
- [The fuzzer required a block in a slot that a Byzantine candidate may take](fuzz-byzantine-candidate-takes-slot.md)
- [Retries fill a downlink that carries about one payload a slot](fuzz-downlink-below-one-payload.md)
- [`slotsim fuzz` named no seed when it ran out of memory](fuzz-killed-without-seed.md)
- [The fuzzer's second run omitted two checks](fuzz-second-run-omits-checks.md)
- [A test killed a node that was already ending](kill-of-a-dying-node.md)
- [Changed regression cases still catch their mutants](lead-changed-regression-cases.md)
- [Two tests that replace the store of a crashed node are unreliable](lead-store-replacement-races-with-the-rebuild.md)
- [The test of a failover without enough shards did not wait for its checkpoint](refused-failover-test-needs-a-late-checkpoint.md)
- [The exhaustive models did not cover A8, A9 and the fallback to `noop`](rules-models-omit-new-rules.md)
- [Two tests failed because runs had become faster](runs-faster-than-their-tests.md)
- [The suite passed a recovery of any length](suite-recovery-limit-excuses-slow-recovery.md)
- [The live fuzzer killed no node and submitted no transfer](tlogs-live-fuzzer-kills-no-node.md)
- [The fuzzer's cases with large payloads had no time to recover](tretr-large-payload-fuzz-cases-fail.md)
- [The fuzzer failed a Byzantine candidate's takeover with the reason `prevotes-late`](tretr-takeover-with-late-prevotes-fails-fuzzer.md)
