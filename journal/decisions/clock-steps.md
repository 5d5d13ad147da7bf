# Timers and clock steps

## Problem

A timer counts elapsed time, which is right for a timeout. Three timers stand for a reading of the clock instead: the start of a
slot, the bid cutoff and the observation deadline. After a step back of 3 ms the proposer's `SlotStart` fired early, nothing
followed it, and the slot was lost. After a step forward all three fired late by the step. In a live run of 30 slots in which
all clocks stepped back by 3 ms every fourth slot, 6 slots were empty.

## Options

| Option | Result |
|---|---|
| A handler sets an early timer again | Fixes steps back only. A node cannot see a step forward until something wakes it. Not built. |
| Engines convert those timers with the schedule of future steps | Misses steps that `slotsim fault` adds later, and each engine would repeat the logic. Not built. |
| **The engine delivers `Input::ClockStepped`, and the node sets the three timers again** | Chosen. It is what `TFD_TIMER_CANCEL_ON_SET` gives a real node, and it costs nothing without a step. The live run has no empty slot. |

Timers cannot be cancelled, so a step leaves two copies. The deadline and the bid timer each set their successor, so the node
remembers which slot is pending and ignores the second copy. Request timeouts that compare timestamps, in gossip and sampling,
now also expire when the timestamp is in the future.
