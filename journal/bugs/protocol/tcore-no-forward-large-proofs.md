# `no-forward` on the fastest fifth makes honest blocks with very large proofs no-ops (partly open)

**Found by.** An independent test of the core, by a model. It is a remainder of [model-no-forward-makes-noops](model-no-forward-makes-noops.md), and 0.6.0 has it too.

**Symptom.** With 1,000 validators, all 10 blocks were no-ops if the proof had 2 MB and took 172 ms, or had 1 MB and took 330 ms. Without the fault, those proofs arrive by 600 ms.

**Cause.** The fastest fifth are all `datacenter` links, so only `home` links forward. Such a backup relay needs 1 s to send 2 MB to its group of 32. Every backup relay of a group
served the members in the same order, so the first few got several copies and the others none.

**Fix.** The backup relays of a group start at equal distances in its list of members. That adds no message, and the traffic of these runs is within 2% of what it was.

| Proof and proving time | Timely validators in four slots, before | After |
|---|---|---|
| 2 MB, 172 ms | 205 to 227 | 401 to 463 |
| 1 MB, 330 ms | 264 to 330 | 426 to 570 |
| 1 MB, 172 ms | 443 to 474 | 830 to 891 |
| 600 kB, 330 ms | 670 to 722 | 857 to 955 |

Both reported cases now prove all 10 blocks.

**Open.** Fewer than a quorum are timely in the first two rows, so the outcome depends on the next proposer. With seed 2, four of six blocks are no-ops in each. With 2 MB and 270 ms, which is still early without the fault, nearly all are lost.
The backup relays ask at 600 ms, which leaves 300 ms. In that time the builder can send 187 copies of 2 MB, and a `home` link 9. Serving 667 validators therefore needs most recipients to forward at once, over two or three more hops
that each start a TCP connection's slow start. That is no proof that no protocol could do it: chunks that are forwarded as they arrive, as payloads are, would use every uplink. We did not build that for relayed proofs.

**Tests.** `backup_relays_share_the_upload_of_a_large_proof` has the first row, which the program without the fix fails. `large_proof_that_is_just_early_bypasses_the_fastest_validators` is expected to fail.
