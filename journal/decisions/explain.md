# Explaining a slot

## The problem

A row of `slots.csv` names a reason, but not who had the proof when. Traces had no sends, senders or bids. The virtual engine handles about
25,000 messages in a standard slot of 11 ms, so any work for each message shows in the main benchmark.

## Where messages are recorded

| Option | Result |
|---|---|
| A hook in each engine's send and receive paths | Not built. It needs two implementations, and a branch for each message of every run. It could name the cause of a drop. |
| The virtual engine's observer | Not built. It forces one thread, and does nothing for live runs. |
| A wrapper around traced nodes, which reports messages as events (chosen) | One implementation serves both engines. An untraced node has no wrapper. |

The wrapper is outside the fault wrappers, so it sees what is really sent. Its reports precede each send in the list of outputs, so they get the
send's true time. It cannot see why a message was lost, only that no receipt followed. A traced standard slot is 8.8 MB, against at most 2.6 MB before.

`explain` replays into a temporary run directory and reads its trace. That costs about 2 s of CPU time for slot 5 of 1,000 validators, and gives live
runs the same command. The replay keeps the scenario's length and is stopped, because shortening it would end the faults earlier. It is compared with
the recorded row, so the messages of another build's history are never shown. Replays of about 180 slots of six fault scenarios all matched.

One line for each message was unreadable at that size. Grouping equal messages gives about 40 lines at 50 validators and at 1,000. Single messages
remain for the bids, for the path to the last validator, and for one chosen node.

## nodes.csv

The counts come from the evidence, which a resumed run reads again. Traffic and arrival times by node would add several kilobytes to a slot's
evidence, more than it has now. They are therefore summed in memory, and a column says from which slot. In a profile of 800 standard slots on one
thread, the table's functions had 0.5% of the samples. Runs without files, as in `search` and `fuzz`, keep no table.

## Limits of the tables in 0.6.0

`--node` takes the `node` column of `nodes.csv`, `validator-INDEX` or `builder-INDEX`. A message is *not received* if it was lost, or if it
arrived after the slots that are shown. A trace has no message ids, so a receipt is paired with an equal message on the same link. If those slots
have several such messages, or if one can have been sent outside them, only one time is listed for each: the send time if `--node` sent it, and otherwise
that of its receipt. A message about an older slot or about none can have been sent earlier, so the timeline omits its first send if any copy was received.

Another build cannot load the original's checkpoints, so it replays from slot 1. It warns if an earlier row differs, and keeps only its own rows.

A trace covers only the scenario's slots, in true time. It therefore lacks the bids for slot 1, the saves of the last slot, and whatever a node
whose clock is ahead does before slot 1.
