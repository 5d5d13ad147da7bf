# Parallel downloads made payloads unavailable

An independent test of the clients, by a model, found it. With 64 downloads on each of 11 nodes and no fault, about 40% of the
requests got `payload_unavailable`, and the run violated availability.

## Cause

Each node ran 32 retrievals, and each retrieval makes the validators send about four times its payload. That is more than a slot of a home
uplink, so the links dropped answers. The retrievals then asked further nodes for further copies, and
[gave up early](known-rebuild-gives-up-early.md).

## Fix

The API admits retrievals by bytes. Its window follows from the genesis: if every node fills it, the validators' uplinks are busy for half a slot.
A request whose timeout passes in the queue gets `overloaded`. A queued retrieval also asks the node whether it holds the payload, so that a
held payload no longer waits behind blocked retrievals while the clock waits.

| Option | Verdict |
|---|---|
| Only retry for longer | Not built. The queues would stay full, and delay the gossip that shares them. |
| A window that adapts to the retrieval time | Not built. A `delay` fault or a stopped rebuilder looks like congestion, and all nodes would start with a burst. |
| A window in the core | Not built. The API could not tell a queued retrieval from a failing one. |
| A fixed window in the API | Chosen. A retrieval leaves it after two slots, so that a lost payload does not block others for eight. |

**Elsewhere.** A builder's replay has its own window. The run's probe uses the API, and so is paced too. With 250 downloads of 2 MB
on each node, all succeeded, but the probe timed out in the queue and reported a violation. Its own timeout is now no evidence if the node's metrics
show queued retrievals. The node's `payload_unavailable`, and a timeout at a node without a queue, still count.

## Tests

`retrievals_wait_for_the_window_of_the_uplinks_unless_the_node_holds_the_payload`, which does not compile without the fix. With the finder's script,
5,239 of 5,239 requests succeeded and the run exited with 0.

## Cost

On the default links a node retrieves four payloads of 2 MB at a time instead of 32. With 16 validators and 2 builders, 100 simultaneous fetches
of 2 MB from one validator took 7.2, 7.3 and 8.4 s of the run's clock. On 0.4.0 they took 10.7, 8.1 and 4.8 s. Each version had one run of three rounds,
on a loaded machine. The cost at 1,000 validators was not measured.

## A short body in the finder's script

The script once got a body shorter than its `Content-Length`. That is no bug of the downloads: on a loaded machine the script notices the end of the run too late.
A node that stops gives its responses 2 s, and then exits. [The manual](../../../docs/reference/api.md#downloads) now says so.

The script passed 12 of 14 times on three shared cores, at load averages of 50 to 340. Twice a connection closed before the head of a response.
A variant that keeps downloading until the run ends got short bodies in 5 of 5 runs, all within seconds of that end. In the two runs that checked it, the node's process
had exited before each short body and each closed connection. Two runs that were far from their end served 18,774 downloads without an error.
