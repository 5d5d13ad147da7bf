# Observations on demand

## Problem

Every validator signed an observation in every slot, and the evidence mattered only where some validator was `late`. The budget of
[view-merge-delay.md](view-merge-delay.md) leaves no time to ask for observations after the deadline: with 100 ms a hop, a `late` observation,
a request and the answers take 600 ms of the 300 that there are.

## Options

| Option | Verdict |
|---|---|
| Only `late` validators sign, and the proposer then asks the others | Loses the successor inside the bound. It is the mutant `o5-demand`. |
| A validator that had everything early stays silent, without any request | Not built. Its own arrival says nothing about a builder that serves the others later. |
| A `late` validator tells all others | Not built. It costs N squared messages in a no-op slot. |
| **A node that lacks something one bound before the deadline tells the next proposer** | Chosen (O5). Every `late` validator is such a node, and the request arrives by the deadline. |

The demand goes directly, because a faulty relay could drop it. The proposer checks itself one relay timeout earlier, so a proof that is late for
all costs one broadcast and not N demands. Builders demand too, since evidence tells them where to fetch (A1). Their demands do not make the
proposer wait, or any builder could delay every block.

Silence cannot be told from a pause or a partition. A validator that returns after the deadline used to find evidence in the block. The proposer
now adds it when the prevotes stall (O6). The `committee` rule keeps its signatures, because they are what it studies.

## Counts

A slot of `standard` without faults at 1,000 validators, from the nodes' inputs and outputs over 40 slots of the virtual engine.

| | `always` | `on-demand` | Also without obsolete timers |
|---|---|---|---|
| BLS signatures | 3,000 | 2,000 | |
| Pairing checks of aggregates, besides the 2,080 of certificates | 136 | 64 | |
| Messages | 26,120 | 25,048 | |
| Timers delivered | 2,315 | 3,322 | 1,137 |
| Intervals of 2.5 ms in which a node is active, of 480 | 117 | 105 | 87 |

With its faults, `standard` formed evidence in 14 of 280 slots; 7 of the 280 were no-ops. Outcomes and the p50 and p99 of the time to save were the same.
[flushes.md](flushes.md) has the live runs. The virtual engine took 19 to 26 ms of CPU time a slot in every mode on a loaded machine, so no gain
was measurable there. It delivers obsolete timers, and the demand's timer replaces the event that the observation was.

The `successors` grid at 1,000 validators lost no slot in 3,627 attacks with up to 100 ms a hop.

## Obsolete timers

Timers cannot be cancelled, and the gossip's repair timer woke every node in every slot. The live engine now asks the node whether its next
timer can still have an effect. A query needs no bookkeeping at the places where a timer loses its purpose, as a cancellation would. The deadline
is then the only timer of most validators.

## What was kept

Each node verifies both certificates, because it locks on one and saves on the other. A relay could forward an aggregate unverified, which was not
built: it saves 62 of 2,144 pairing checks, and one bad signature would then cost the proposer a retry.

## Wrong guesses

- The request first used the retries of the other broadcasts. Nobody answers before the deadline, so it took the silence for failed relays and
  addressed every validator directly.
- A request after the deadline made the evidence seem to exceed the delay bound. Its delay now starts at that request.
