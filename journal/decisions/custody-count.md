# The custody count and false acceptance

## Problem

The code was fixed at N shards, of which a third rebuild a payload. No fault depended on `sample_count`, so 2 and 16 samples gave equal outcomes.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Which C shards does a validator hold? | Those in steps of about N / C. Any K - C + 1 validators then hold K distinct shards. | With random shards the worst set of failures cannot be computed. With N x C smaller shards the setting says nothing about availability. |
| What is a sample? | All shards of one custodian, which are one leaf of the commitment. The messages and the store did not change. | 95f4fcf sampled single shards, with a further message. Samples are smaller there if C is above 1. |
| Who knows that a payload could not be rebuilt? | The faulty builder's wrapper counts the distinct shards that it sends. No verdict depends on that report. | An audit cannot tell, because validators delete the shards of a no-op. |
| Which shards does `withhold-shards` release? | Those of the signers of the parent's certificate, among whom validators sample. | Random shards would understate the attack if some validators did not sign. |

A high coding rate excuses no failed retrieval. The summary states how many failures the code tolerates.

## Verification

The exhaustive model checks the holder threshold, and the mutants `p1-holder-threshold` and `p1-distinct-shards` change it.
`crates/virtual/tests/adversaries/availability.rs` compares false acceptance with the sampling bound.
