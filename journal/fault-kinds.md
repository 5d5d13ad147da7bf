# One file for each kind of fault

## Problem

A kind had three representations: optional fields of `FaultSettings`, a variant of `BuilderFault` or `NodeFault`, and a field of
`BuilderFaults` or `ValidatorFaults`. Its accepted keys, its wrapper and its attack target were in further files of three crates.
Eleven kinds were about to be added.

## Options

| Option | Result |
|---|---|
| A tagged enum in `scenario`, with the behaviour in `faults` | Not built. A kind would still be two files. |
| A registry that callers pass to `Scenario::load`, like the names of the voting rules | Not built. Every caller changes, and the schema and `slotsim fault` would need it too. |
| Registration at link time | Not built. The tests of `scenario` would see no kinds, and the order of labels would depend on the linker. |
| `scenario` depends on `faults`, which has the schedule, the kinds and the wrappers | Chosen. Units, selections and errors moved to the crate `values`. The engines pass in the honest node, so `faults` does not depend on `core`. |

A kind is now a struct that implements `Fault`, and wrappers look it up by type. 400 fuzz scenarios had the same digest, summary and
`slots.csv` before and after the change (418d618).

## What remains

- Nine older builder kinds interact in one block, for example when `withhold-proof` overrides `split-view`. Their keys and targets are in their
  own files, and their behaviour is still shared code in `builder/`.
- A kind that needs a new mechanism also changes the part that has it: `bandwidth` the link model, and `fork` the messages.
- The checker reads recorded labels, so it names some kinds as text. The fuzzer's generator chooses its own values for each kind.
- `cargo fmt` does not follow modules that a macro declares, so CI runs `rustfmt` on `kinds/` separately.
