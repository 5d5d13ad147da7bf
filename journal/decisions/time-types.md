# Types for the clocks

## Problem

`Nanos`, an `i64`, stood for every duration and every instant, in 2,011 places of 345 files. An instant could be on the run's
clock, on a node's clock, or on a host's clock, and only a comment said which. A comparison of two clocks is right in every
scenario without a clock fault, so few tests can find one.

## Options

| Option | Result |
|---|---|
| A naming convention | It was in use (`true_time`, `reading`), and nothing checked it. |
| A newtype for durations too | It would also separate durations from counts, but each constant, setting and product would change. Not built. |
| A separate struct for each clock | Each needs the same operators, serialization and atomic, and `Config::get_slot_start` needs one copy for each. Not built. |
| **One `Time<B>` with a marker for the clock; durations stay `Nanos`** | Chosen. Commit 95f4fcf had this design. |

The clocks are `ProtocolTime`, `NodeTime`, `MonotonicTime` and `BootTime`. The plan named Unix time as the third clock, but no
schedule depends on the system clock any more: the live engine counts from a genesis on `CLOCK_MONOTONIC`, and leases use
`CLOCK_BOOTTIME`. The remaining uses of Unix time are `std::time::SystemTime` and the client history, which shares no code.

Slot 0 starts at zero on both the run's clock and a node's, so the functions of `Config` for slots and deadlines take either
clock. A deadline therefore has no clock until it is compared. The compiler rejects an expression that mixes two readings, but it
cannot tell whether a deadline was meant for the other clock.

`to_node_time`, `to_monotonic_time` and `to_protocol_time` are the only conversions between clocks. A `Time` is stored, sent and
printed as its `i64`, so no format changed.

## How it was done

A script retyped the declarations by their names, and the compiler found its mistakes. The workspace is 22 crates deep, and one
error hides those of all later crates. A wrapper of `rustc` therefore recorded a crate's errors, and then emitted its metadata from
a copy in which the failing functions were stubs. Eight passes then covered the libraries.

## What it found

The compiler found no result that mixed two clocks. These places used one field for two kinds of time:

- The wall clock's driver put a protocol time in `received_at` of a queued message, and overwrote it on delivery.
- With the host's network, `Stamp::arrival` holds a delay until the recipient adds its receipt time. It still does, because the
  stamp is on the wire.
- The shard scheduler counts the time since its creation, which never steps back. That stays a duration.
- The arrivals and votes of `TrueTimes` count from the start of their slot, so they are durations too.
- The transport's tests passed monotonic time where a node passes protocol time.
