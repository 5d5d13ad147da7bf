# The duration of CI

**Problem.** `.ci/run` took 1,392 s and 1,514 s on 32 cores. By its log, the builds ended after about 330 s, and the tests then waited about 300 s for the mutants.
The tests took 423 s, and the ignored ones another 303 s, in which the machine was nearly idle.

| Change | Expected gain, from that log |
|---|---|
| The mutants run in four copies of the workspace: one for the models, one for the regression cases and two for the protocol tests. | About 270 s |
| The ignored tests run beside the others. | About 100 s |
| Tests on the wall clock overlap with each other if each has eight cores. They still exclude all others, and with fewer than 16 cores they run one at a time. | About 100 s |

No test or mutant was dropped. With one copy for the protocol tests, on a loaded machine, the models ended after 422 s, the cases after 694 s and those tests after 1,048 s, so they have two.

**Rejected.** Tests that start while the mutants compile, or a second `cargo test` for the ignored ones, would take the cores of the clusters on the wall clock.
