# The check across replays

**Problem.** A replay returns every node to a checkpoint, while the checker has already consumed later events and written later rows. It must see each event
once, keep its findings, and notice a replay that differs. Its own machine can be lost too.

## The checker never goes back

| Option | Verdict |
|---|---|
| Rewind the checker with the nodes, and truncate its files, as a virtual `resume` does | Rejected without a build. A live checker also records downloads and audits, which no replay repeats, so a violation could vanish. A differing replay would silently replace the rows. |
| Keep a position in each event log across the replay | Rejected without a build. A power cut or a moved node invalidates the position. |
| Pause, discard the unchecked events, and open the logs again at a time | Chosen. |

A checkpoint is complete only once the checker has passed it. The log of a moved node can therefore begin at the checkpoint. The recording has a 64-bit sum of
event hashes for each slot, with which the coordinator compares the replayed slots. It leaves out measurements, which depend on the host. Nodes compare their own logs
too, but a lost host has none.

The supervisor waits for the coordinator's answer before any replay, so the coordinator knows when to stop reading. A read of a store counts only if the same
generation was open before and after it, as with a sequence lock. A failed download that overlapped a replay is requested again.

## The time of `resume`

`resume` used to verify the whole recording again. It now loads the recorder from its checkpoint, and applies only the later entries.

The run had 4 validators, 1 builder and 6,203 rows, and was ended by SIGKILL. The times are until five further rows, with the dev build on about three cores at a load
average near 300. The two variants alternated.

| The checker's checkpoint | Seconds |
|---|---|
| Present | 9.8, 11.4, 11.2 |
| Deleted | 18.8, 18.6, 26.3 |

Hashing and rewriting the pages of `evidence.bin` and `slots.csv` still grow with the run. No run of 50,000 slots was measured.

## A lost coordinator

`resume --bundle` writes the run directory as of slot 0, and then takes the path of any old copy. That path fetches the results from the hosts if they are newer.
Under retention, validators delete shards only up to the last payload that the hosts' copy has audited. Before, an old copy ended with "the payload was not audited".

A standby runs a supervisor of its own until that decides to take over, and then resumes as any coordinator does.

Wrong guesses:

- The first version treated generation 0 in `plan.json` as a first start, which must listen on the coordinator's address. Every test that killed the first coordinator passed, because
  that frees the address on loopback. A stopped coordinator showed the bug, and so did an independent test by a model with several addresses.
- Hosts that have stopped for the final check replay for a new coordinator. The check took their stop for an interruption.

## The marks

The prediction of changed slots is deleted, with 60 tests of it. A restart now marks only its outage, and the whole run is disturbed from there on. This closes the
entries of [bugs/marked-slots/](../bugs/marked-slots/) that were open, including those under `loss`, `skip-absent` and `omit-proof`.

## The preflight

These are the peak sizes on one host, sampled twice a second, with `--checkpoint-interval 5s`. Each is one run.

| Validators | Builders | Payload | The host's checkpoints | The coordinator's | The stores and logs at the end |
|---|---|---|---|---|---|
| 100 | 4 | 2 MB | 129 MB | 1.2 MB | 346 MB after 40 slots |
| 7 | 20 | 2 MB | 230 MB | 1.1 MB | 296 MB after 40 slots |
| 100 | 2 | 20 kB | 8 MB | 0.4 MB | 84 MB after 90 slots |

Two checkpoints exist at the peak, so a part has about 25 payloads, and 1.6 more for each builder. The estimate uses 30 and 2. The terms for undo data, for the copies
on other hosts and for memory follow from the design, and were not measured. Undo data counts 40 s of protocol time, which is too little for a small run under `fast`.
