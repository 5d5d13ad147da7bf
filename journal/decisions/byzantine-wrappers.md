# Byzantine wrappers

## Problem

A fault that the protocol shrugs off proves nothing unless it would also break a protocol that lacks the rule. Each
wrapper was therefore run against copies of the core with one check removed, using the tests in `crates/model/faults`.

| Check removed | Exposed by |
|---|---|
| Signature of evidence (V2) | `omit-proof`, which relabels `timely` evidence as `late` |
| Pre-state of a proof (B2) | `invalid-proof` |
| One prevote a slot (V1) | `equivocate` |
| Certificates in import and sync (R3) | `false-sync`, second version |
| Proposer's signature (B1) | `false-sync`, with the second version of its test |

## What failed

- The first `false-sync` and its test exposed neither of the last two. Its forged blocks failed the builder's signature
  check before any certificate mattered, and the test compared records, which hold no signature. The wrapper now also
  serves a validly signed block that was never certified, and the test compares stored blocks over 100 seeds.
- Dropping a withheld proof's messages is not enough. The honest builder inside the wrapper has the proof on time and
  puts it into its next bid. Dropping that bid would leave a lone builder with no bid under a rule without evidence, so
  the wrapper rewrites it as a no-op.

## Choices

- Wrappers rewrite outputs instead of running a second honest instance with the same keys. A second instance needs its
  own disk and timers from both engines. The price is a small certificate collector in `equivocation.rs`.
- `split-view` uses one margin for all recipients, less the upload time of their copies, and not each link's latency.
  The wrapper then needs no topology. With a margin below the longest latency, the farthest recipients are late.
- A validator's wrapper reads the schedule once a slot and otherwise compares the clock with a range. This is enough for
  injected faults, which start at a slot boundary.
