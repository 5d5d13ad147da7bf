# The custody count and false acceptance

## Problem

The code was fixed at N shards, of which W rebuild a payload, with one for each validator. No built-in fault depended on `sample_count`.

## What a custody count means

None of the rejected options was built. The tolerances are for 1,000 validators, a rate of 1/2 and C = 8.

| Option | Tolerated failures | Verdict |
|---|---|---|
| N x C smaller shards, each with one holder | 167, as with C = 1 | Only the samples shrink, so the setting says nothing about promise 3. |
| N shards, of which each validator holds C random ones | Unknown | The worst set of failures cannot be computed, so a result could state only a loose bound. |
| **N shards, of which each validator holds C in steps of about N / C** | 174, and about 584 at random | Chosen. The worst case is exactly K - C + 1 holders, which a test confirms for every subset of up to 12 validators. |

A random assignment would tolerate more against an attacker than the chosen one does. A validator's C shards are one subtree of the commitment
and one fragment. The store, the relays and the repair messages therefore did not change, and C = 1 gives the earlier commitments.

## The checker at a higher rate

Replacing W by K everywhere would have been wrong twice. A retrieval that fails with a third down would have been excused, although promise 3
covers it. And the audit, which requires K holders beyond any third, would have failed every run above a rate of 2/3, with no fault and no loss.
The first is now a violation at any rate. The audit requires at most the Q holders of V3, and the summary states the shortfall.

## Measuring false acceptance

Validators delete the shards of a no-op, and live disks are ahead of the checker, so an audit cannot tell whether such a payload could be rebuilt.
The fault schedule cannot tell either: what `withhold-payload` releases depends on the samples that its recipients request. The faulty builder's
wrapper therefore counts the distinct shards that it sends, and reports when they reach K. No verdict depends on that report.

Validators sample only the signers of the parent's certificate. A builder that released random shards would pass a sample with a probability
of K / N, and one that prefers the signers passes with K / Q. At 8 samples those differ by a factor of 25, so the fault prefers the signers.

A first fuzz condition required the `fault` column of such a row to name the attack. It failed in 9 of 4,000 seeds, all with an equivocating proposer or
a clock offset, where that column can lack the faults of the row's builder. The condition now compares the count with the row's views and outcome.
