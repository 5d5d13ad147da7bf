# Three ways in which the weaker rules lose an honest block (open)

**Found by.** Fuzz seeds and directed scenarios, run by a model. Each has a case in `crates/verify/fuzz/known-failures/` and a test that is expected to fail. The fuzzer excuses none of them.

| Case | Symptom and cause | Why it stays open |
|---|---|---|
| `equivocating-committee`, from seed 1726 | One equivocating member of a committee of two is `late` evidence, so builders bid `noop` and validators accept it. The seed itself passes since [the fix of the fallback](bug-rules-noop-fallback-drops-timely-proof.md), but its shrunk case still fails. | The rule accepts that evidence by definition. We tried no fix. |
| `late-large-proof-splits-committee`, from seed 2956 | With six of eight validators up, two get a large proof only by their request at the deadline. The committee has no evidence, the next slot is empty, and the block after it carries `noop`. 0.4.0 has the same outcomes. | The preference for `proven` needs Q `timely` observers, and there are four. We did not trace why gossip missed the two. |
| `equivocator-signs-fallback` | With large proofs and a rule without evidence, builders bid `noop` after every empty slot. An equivocating proposer signs that bid as its second block. The fallback introduced this. | A builder cannot tell an absent proposer from one that lacks the proof, and without its `noop` bid the latter [halts the chain](bug-core-large-proof-permanent-halt.md). The halt is worse. |
