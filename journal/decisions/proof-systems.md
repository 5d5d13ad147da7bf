# Proofs of k of n systems

## Problem

Each system's proof must travel as soon as it is computed. Seven rules move a proof, with one state for each block, and the header, the store and the API each hold one proof.

## Options

| Option | Result |
|---|---|
| One message, sent when the k-th system has finished | It hides that an early, large proof travels while the others are computed. In the test of that effect, the delay after the last proof is under half with separate messages. Not built. |
| Every rule and message for each system | It multiplies the queries, offers and requests by n, and changes their encodings. Not built. |
| A proof is a claim with a list of signatures, and lists merge | Chosen. |

The first delivery (F1, F6) carries one system. A node merges what it gets, and has the proof at k. The rules for a missing proof (F2 to F5) move that merged proof
as they did before. That suffices for the promises: nobody is `timely` with fewer than k, and whoever has k passes all of them on.
The proof of system 0 alone has the old encoding.

A relay counts a group as served only once k systems have been relayed. Otherwise a builder could give it k - 1 privately, and let it relay only the last.

The engines needed no change. The builder starts one prover for each system, and knows in which order they finish. The wrapper of builder faults used the
start of the prover as the start of a block, which an outage of every system would skip. It now uses the report of the payload.

## Results

With five systems that fail in 15% of the slots, the no-ops for k = 1 to 5 were 0, 0.3, 3.0, 17.8 and 54.5%. The binomial tail gives 0.01, 0.2, 2.7, 16.5 and 55.6%.

## Limits

- Nodes that each hold fewer than k proofs do not pool them.
- A node that lacks one of k proofs requests all k.
