# A pure crate for the rules, and its model check

## Problem

Researchers read and change the rules, but V2 sat inside a cache of verified evidence, R1 to R3 were spread over the follower, the voter
and the recovery buffer, and validation returned `bool`. An earlier exhaustive explorer restated the rules of 0.2.0 in its own code. It
could not notice a change of the core, and it had no lease.

## The crate

| Option | Result |
|---|---|
| Functions over the block tree | Not built. The tree holds `Arc`s, arrival times and write flags, so a model could not hash or merge its states. |
| One pure state machine with inputs and outputs | Not built. It would have to own the order of flushes and verifications, which decides virtual time. |
| A `Copy` state of the lock, the lease and four slots, and functions over plain values | Chosen. The voter and the models hold the same `SigningState`. |

A signature check costs virtual time, so its position in a rule is behaviour. V2 and A2 therefore take closures, and B1 takes a
`Verifier`. The digests of 41 fault scenarios, under all four voting rules and both proposer modes, were equal before and after each move.

The rules that forward proofs and shards stayed in the core. They consist of sends and timers, and a pure function for them would only
rename a condition.

## The models

The earlier explorer needed 3.7 million states to find the fork without R2, and 131 million for its largest case. Three reductions keep
each check here below 200,000:

- Crashes, unflushed writes and clock steps are in a model of one validator. The cluster model can then assume durable statements and
  equal clocks. The two are related by argument, and not by a checked refinement.
- The cluster model sorts its validators, and resets the fields that restrict no later slot.
- Wipes are checked twice: with three blocks and no proofs for agreement, and with two blocks and a proof for outcomes.

Seven slots leave room for two complete recoveries and a block after them. One wipe cannot cause a fork among four validators even
without R2, because two of the three voters keep their locks.

The mutant `r1-clock-margin` survived the first model, which expected a second prevote. R2 alone prevents that, because the validator
takes part only from r + 2. The margin prevents a second observation of a slot whose view the wipe erased, so that became a property.

Each check also has a `sometimes` property, such as a prevote after a recovery, so rules that forbid everything do not pass.
