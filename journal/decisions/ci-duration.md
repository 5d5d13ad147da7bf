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

## Version 0.6.0

**Problem.** `.ci/run` took 1,376 s, 1,489 s and 1,593 s on 32 cores. This is the critical path of the first of those runs:

| Step | Seconds | Why it was slow | Change |
|---|---|---|---|
| Lints, release build, quickstart, test build | 478 | They ran one after another, beside the mutants. The quickstart and the Python lints use about one core. | All are parallel jobs. The mutants and the browser, which have the longest sequences, get the cores first. |
| The `cli` tests | 482 | Tests on the wall clock and 12 tests with a common lock waited inside the 32 test threads. The longest tests came last in the alphabet. | nextest starts the longest first. The wall clock has a step of its own. The common lock dated from the wall clock, and is gone. |
| The other test binaries | 400 | `cargo test` runs one binary at a time, and most wait for one long test. | Plain `cargo test` runs the short tests, and nextest runs the ignored ones together. |

The process tests get a thread for every second core, and run beside no other job, because several have a failover timeout of 3 s. One nextest run for everything would be faster, but would put them beside simulations that use every core.

**Plain `cargo test`** is to take 10 minutes on two cores, where the `cli` tests alone had taken 22. We ignored 181 further tests by their shortest times in earlier logs:
library tests from about 7 s on, tests of the virtual engine from about 5 s on, and most live runs over 3 s. About 40 such live runs remain, spread over the files of `tests/cli`. `.ci/run` runs every ignored test.
One run of a4c8686c then took 512 s without its build, on two cores of a machine whose other 30 were busy. The `cli` tests took 256 s of that. One doctest did not compile, which 46d05524 fixes.
