# One file for each kind of fault

## Problem

A kind had three representations in two crates, and four more crates listed its properties. Eleven kinds were about to be added.

## Options

| Option | Result |
|---|---|
| A tagged enum in `scenario`, with the behaviour in `faults` | Not built. A kind would still be two files. |
| A registry that callers pass to `Scenario::load` | Not built. Every caller changes, and the schema and `slotsim fault` would need it too. |
| `scenario` depends on `faults`, which has the schedule, the kinds and the wrappers | Chosen, as in 95f4fcf. The engines pass in the honest node, so `faults` does not depend on `core`. |

The 45 regression cases with validator faults had the same `model_digest` before and after the change (d157522d).

## What remains

- The older builder kinds interact in one block. Their keys are in their own files, but their behaviour is shared code.
- A kind that needs a new mechanism also changes the part that has it: `bandwidth` the link model, and `fork` the messages.
- The fuzzer's generator chooses its own values for each kind.
