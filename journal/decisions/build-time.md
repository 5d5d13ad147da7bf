# The time of the first build

**Problem.** On two cores the README's first command took 17 minutes, of which 8 were one link step with thin LTO and line tables. The README's `cargo install` then built again,
because `cargo run` unifies the features of all default members and `cargo install` only those of one package. The goal is a verdict in 7 minutes.

## Profiles

Nine builds of 3f7b9261 ran at once on an otherwise idle machine with 32 AMD EPYC threads, each on two of them (`dist` on eight), once. The run times are the range of three rounds:
user CPU seconds of 800 virtual `standard` slots on one thread, and of 60 live ones. The virtual runs of a round were concurrent, and the first round was the slowest for every build.
*Cold* crates are the control plane, the studies, the scenario parser and their large dependencies.

| Profile | Build, wall s | Build, CPU s | Virtual | Live |
|---|---|---|---|---|
| Thin LTO and line tables, as in 0.7.0 | Not on two cores | 1,447 | 12.6 to 16.4 | 247 to 250 |
| Neither | 532 | 941 | 13.3 to 15.5 | 249 to 256 |
| And one codegen unit | 510 | 920 | 12.5 to 16.8 | 248 |
| Neither, cold crates at level 1 | 478 | 834 | 13.5 to 16.2 | |
| One unit, cold crates at level 1 | 432 | 770 | 13.7 to 14.0 | |
| **One unit, cold crates at `s`** | **410** | **735** | 13.5 to 15.6 | 248 to 252 |
| The same, the others at level 2 | 413 | 737 | 12.5 to 14.5 | 247 to 251 |
| One unit, cold crates at `z` | 397 | 710 | 13.1 to 14.8 | |
| One unit, everything at `s` | 344 | 603 | 17.6 to 21.4 | |

LTO and line tables cost 506 CPU seconds. Their gain is inside the noise: the medians differ by 1% on both engines, and the best rounds by at most 6%. They remain in `dist`, for profiles and for distribution.
One codegen unit was expected to save a fifth, and saved 2% by itself. It helps only together with the cold crates. `s` everywhere would meet the goal with room, but makes the virtual engine 30 to 45% slower.

## Other changes

- The first command installs the program and runs it with `--clock fast`, which removes 50 s of pacing. Every later `slotsim` command of the README uses that binary.
- `cargo test` remains a build of its own. It needs unwinding, and its overflow checks and debug assertions are part of what it tests.
- `machine` takes its measurement types from `recording`, and `report` gets the engine's files through a trait. Neither waits for Parquet or the coordinator any more. That shortens the critical path on many cores, and was not measured by itself.
- Each crate has one integration test binary, and the development profile has no line tables. Neither was measured by itself.
