# Verdicts that do not depend on the checker's lag

## Problem

The checker follows the nodes' events slot by slot, and reads their disks as they are now. In 0.3.0 the hosts ran on while the
coordinator was down or waited for a host, so "now" could be hundreds of slots after the slot under audit. The protocol clock now
waits for the checker, but the wall clock cannot.

The runs below have 16 validators and 4 builders on three loopback hosts, on a machine that other work kept busy. Each ran once.

| Case | 0.3.0 | Now |
|---|---|---|
| Wall clock, 200 ms slots, retention 40; the coordinator is killed for 64 s, and its first `resume` too | 316 payloads "lost" | None; all 376 rebuilt and executed |
| The same with retention 200 | 181 "lost" | None; all 384 rebuilt and executed |
| The clock of 0.3.0; host 2 is erased while the checker waits for host 1 | 90 violations of availability | None |

The first two rows are the gain of keeping expired shards, and the third is that of the logged writes.

## Expired shards

| Option | Result |
|---|---|
| Exempt a payload that has expired on the disks | Not built. Nothing would rebuild or execute it, so validity would be incomplete or pass unchecked. |
| Let each host audit its own disks at once | Not built. It gives the holders, but no host has the W shards for a rebuild. |
| **Keep expired shards until they are audited** | Chosen. The checker writes a slot to a file on each host, and stores delete nothing above it. |

The released slot is that of the auditor's durable checkpoint, because `resume` executes the later payloads again. A checkpoint
every minute would keep thousands of slots on a fast clock, so under retention there is also one every K slots. With a retention of
2K or more, a checker that keeps up therefore delays no deletion. The cost is one state of 1.6 MB and two syncs every K slots, and
disks that grow while a checker on the wall clock is down.

`resume` also recorded a second audit of each payload after the checkpoint, which replaced the first for rows that were not final.
It now only executes them.

## Disks that change after the save

| Option | Result |
|---|---|
| Count every disk that is lost before the audit as faulty | Not built. With a third erased later it lowers the requirement to W, and passes a payload that really had too few holders. |
| Infer the holders from prevotes (V3) | Not built. V3 is the rule that the audit is there to check. |
| Trust logged writes alone | Not built. A store that drops a shard would pass. |
| **Logged writes, confirmed by every disk that still exists** | Chosen. It costs one log entry a validator and slot, and one bitmap a slot in the evidence. |

Lag also hid violations: a shard that was repaired between the save and the audit counted as held. The logged writes exclude it.

The checker learns of a later loss or repair only in later frames, so an audit that is short of confirmed holders waits for the
frame in which the disks were read. That was not enough, because a loss is logged when the node restarts, which can be after the
read. The audit also waits for validators that are down and whose shard was not found.

The first version failed on the wall clock when a host was erased with its logs while the coordinator was down: 119 violations of
availability where 0.3.0 had 20, and 128 of agreement in both. Nothing told the resumed checker that 130 slots of that host's
events were gone, so its validators seemed never to have voted or written a shard. A log without a start before the checker's
position now makes its node unobserved, and the same case has no violation.

A failed retrieval had the same dependence. Its client now reads the holders when it fails.

## Limits

- If later losses leave fewer than W shards before the audit, the payload cannot be executed. The result is then incomplete, or
  a violation if the payload had not expired.
- Whether a lost disk has been repaired is still read from the disk as it is now. A lagging checker can therefore end that validator's
  fault early in `fault_model_excesses`, which explains verdicts and changes none.
- Rows lack the events of a log that is erased before any coordinator has read it. Their slots precede the failure and are not marked.
