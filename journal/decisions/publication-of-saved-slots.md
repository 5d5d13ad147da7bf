# When a client may see a saved slot

**Problem.** A node showed a record as soon as its host had synced it. The other processes recorded the stores' versions up to a quarter of a second later.
If a third of the validators returned from snapshots of that interval, and no replay was possible, nothing showed the loss, and
[the slot got another record](../bugs/restored-copies/copies-from-just-before-a-failure.md). The simulation reached that in 771 of a million histories.

A fix may add no round trip to a slot, and no read may wait. The options were compared on paper.

| Option | Closes | Cost |
|---|---|---|
| Send each flush to a peer before its effects leave the host | Everything but a restore of that peer | A round trip and a sync for each vote |
| Let an answer wait until the versions are recorded | The same | Each read waits, and without limit while a host is down. |
| Publish the state of a protocol time whose versions are recorded | The same | A queue of states in each node, and the versions of all stores in each acknowledgement |
| Let the saved slot ride on the next bound | Restores of a minority of the voters | Clients lag by up to a slot, and for good while the clock holds. |
| Log the saved slot, and publish it at the commit | Restores of a minority of the voters | One entry a slot |
| **Log the saved slot, and publish it once every process has the entry** | Everything but a restore of every machine | One entry, and two messages a host, for each slot |

The first plan was to publish at the commit. That fails for the very history that showed the bug: three of four hosts are most voters, so their restore
can erase the entry too. Waiting for everyone costs no availability, because the protocol clock already waits for every host and for the coordinator.

## How it works

1. A node writes its saved slot into its host's clock table. The agent syncs the host journal, and proposes the slot.
2. Each host confirms to the coordinator that its log has the entry. The coordinator answers with the minimum, which the agent writes into the table.
3. The API reads the table for each request, and shows the lower of that slot and its own. That covers records, proofs, payloads, accounts and event streams.

The slot is enough, and no version is needed. A quorum has a lock on the block that saved it. The validation already counted the stores without a lock
on the highest committed block of any store, and now takes the log's slot into that maximum. A restart therefore needs a store with that lock in every quorum.

A replay does not look at the slot, because it writes the lost flushes again. A slot that no client could read may still change at a restart.

## Details that were easy to miss

- The report must follow the journal's sync. Otherwise a plain power cut would leave the log ahead of the stores, and `resume` would refuse intact data.
- A report ends with its generation, and a fence clears the table's slot, for the same reason.
- A restarted node counts as caught up only once the slot with which it caught up is published on its host. A client may have read that slot on another host.
- A builder keeps the states of the unpublished slots. With only the newest one, its accounts would stand still for as long as the publication lags by one slot.
- The coordinator first published without an output of its own, so the checker of the simulation saw it lose an entry in seed 16163.

The wall clock at first kept its old behaviour, because its nodes run on without a coordinator and without other hosts. It [now waits for those that answer](../bugs/restored-copies/lead-wall-clock-snapshot-changes-record.md).

## Tests

The simulation no longer excuses lost flushes on the protocol clock. It asserts that a published slot is lost only if every host is an old copy or declared lost.
The messages change every later random draw, so the tests of single seeds run without them, and keep their histories.
