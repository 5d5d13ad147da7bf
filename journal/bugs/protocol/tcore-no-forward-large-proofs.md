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

Fewer than a quorum were timely in the first two rows, so the outcome depended on the next proposer. With 2 MB and 270 ms, which is still early without the fault, nearly all blocks were lost.

**The second fix.** That had two causes. Only the backup relays uploaded, and a `home` link sends 9 copies of 2 MB in the 300 ms that remain. The members of a group now form binomial trees below its slow
backup relays, which each member derives itself. And the builder refused most queries, because it allowed the proof relays 30 ms for each round of slow start. It now allows the network's mean round trip.

| Seeds 1 to 3, 12 slots | Lost blocks before | After | Timely validators before | After | Traffic |
|---|---|---|---|---|---|
| 1 MB, 330 ms | 7 | 0 | 62 to 570 | 654 to 964 | 13.0 to 26.2 GB a run |
| 2 MB, 172 ms | 5 | 0 | 208 to 463 | 379 to 738 | 28.8 to 35.7 GB |
| 2 MB, 270 ms | 11 | 2 | 88 to 343 | 157 to 733 | 19.1 to 33.2 GB |

Without the fault, those seeds have the same timely counts and traffic as before, with proofs of 2 MB at 400 and 520 ms, and of 300 kB at 450 ms. Such a run with 2 MB has 26.4 GB.

**Open.** With 2 MB, most slots still have no timely quorum. The backup relays ask at 600 ms, because a healthy group can take that long. A new connection needs 7 round trips for 2 MB,
so a relay in another region than the builder has its copy at about 750 ms. Each hop in its group takes 55 ms, and each further copy 32 ms, so its tree has about 7 members at 900 ms. A group of 32 has 2.4 such relays on average.
That is no proof that no protocol could do it: chunks that are forwarded as they arrive would need fewer round trips on each connection. We did not build that for relayed proofs.

**Tests.** `backup_relays_share_the_upload_of_a_large_proof` fails without the first fix. `large_proof_that_is_just_early_bypasses_the_fastest_validators` was an expected failure until the second.
The program without that fix has 426 to 570 timely validators in the scenario of `members_pass_on_the_large_proof_of_a_slow_backup_relay`, which requires 667.
`two_megabyte_proof_of_a_distant_builder_bypasses_the_fastest_validators` is expected to fail.
