# Under packet loss, the default decision time varied widely with the seed

**Found by.** An independent test by a model, as a lead.

**Symptom.** Runs that differed only in their seed gave rational builders options of very different lengths, and some released too late.

**Cause.** The time was four deviations before the mean of the latest successful release. The deviation came from the few outcomes near that mean, and the margin multiplied its error.

**Fix.** A pilot of up to 256 slots records when a quorum has each proof, and the slowest fifth of these times gives the tail. The table has eight seeds of 300 slots with 30 validators.

| Proof and loss | Release before | Proofs without a timely quorum | Release now | Now |
|---|---|---|---|---|
| 300 kB, none | 770 to 822 ms | 95 | 791 to 820 ms | 0 |
| 300 kB, 0.5% | 502 to 666 ms | 73 | 606 to 638 ms | 9 |
| 300 kB, 3% | 178 to 393 ms | 9 | 255 to 344 ms | 4 |
| 1 MB, 0.5% | 29 to 209 ms | 6 | 87 to 244 ms | 7 |
| 20 kB, 2% | 848 to 866 ms | 38 | 852 to 860 ms | 3 |

Some spread is real, because the seed also places the nodes. With fixed decision times at 3% loss, the first misses came at 250 ms under one seed and at 350 ms under three.

| Rejected option | Reason |
|---|---|
| One seed for all pilots | It would measure another network than the run's, and hide the error from a sweep's intervals. |
| Four deviations, estimated from the median and the upper arrival times | Builders in several regions give the times several modes. The release at 3% loss was 58 to 340 ms. |

**Cost.** These pilots have up to 300 slots instead of 172, and 256 of them run on one thread.

**Test.** `default_decision_time_under_packet_loss_varies_little_with_the_seed` in `crates/virtual/tests/theory/rational.rs`. It was seen to fail without the fix.
