# The live fuzzer killed no node and submitted no transfer

**Found by.** An independent test of the fixes to storage, by a model. No release had it.

**Symptom.** Every live case passed, with no killed node. `ps` no longer showed to which run a node belongs.

**Cause.** [The fix for suspended runs](../storage/results-stale-run-overwrites-results.md) gave the nodes relative paths. The fuzzer, like many scripts, recognizes a node by the run directory in its
command line, and silently skips any other process.

**Fix.** The nodes' command line has the absolute directory again, as an argument that nothing opens.

**Test.** `fuzzer_recognizes_the_nodes_of_its_run` in `tests/cli/fuzz.rs` failed without the fix, and passed 20 times under load.
