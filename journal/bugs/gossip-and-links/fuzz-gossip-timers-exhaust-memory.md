# Six fuzz seeds exhausted the memory

**Found by.** The fuzzer, in seed 620003200 and in 5 of about 31,000 later seeds.

**Symptom.** The process aborted with `memory allocation of 2147483648 bytes failed`. Each case has `announced` gossip, three to five proof systems, `equivocate`, and a `delay` or `pause`.

**Cause and fix.** [The repair timers of large proofs multiplied](core-proof-gossip-timers-multiply.md). With that fix, all six cases pass under a limit of 1.5 GB.

**Test.** `each_proof_has_one_repair_timer_for_each_announcer` has the case of two blocks in one slot. `proof-timers-multiply.toml` in the fuzzer's regression cases is seed 620003200,
which aborts on version 0.6.0.
