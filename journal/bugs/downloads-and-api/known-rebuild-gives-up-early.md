# A retrieval gave up after 0.7 slots

An independent test of the limits that the manual admitted, by a model, found it. With slow uplinks or a short `relay_timeout`, a run without
faults violated availability.

## Cause

A rebuild ended after three passes of 2, 4 and 8 relay timeouts, although a link may hold an answer for a slot and the promise allows eight.

## Fix

- A client's retrieval has no last pass. It fails at the ninth observation deadline after the latest request. Deadlines are counted because the node's clock may step.
- After three deadlines it asks no further rebuilder, since six of them could take six slots.
- A pass allows for the transfer time of its shards, up to a slot, so that it does not duplicate answers in transit.
- If a request joins a running retrieval that then fails, the API asks the node again, so that this request also gets its eight slots.

**Elsewhere.** A builder or validator repeats its own failed retrieval later, so those keep their three passes.

## Tests

`retrieval_succeeds_if_shards_become_reachable_after_six_slots` and `retrieval_fails_after_eight_slots_and_then_sends_nothing` fail under the mutant
`client-retries`, which restores the last pass. Both scenarios of the finder's script hold.

`samples_notice_failures_during_a_short_outage_and_requests_without_an_answer` dropped shard requests for four slots and expected a violation.
Retrievals now outlast that. The test asserts so, and gets its violation by dropping the answers to clients in the three slots of the outage.

## Cost

A lost payload gives `payload_unavailable` after 8 to 9 slots instead of about one. A run therefore gets no result for a failing retrieval that starts
in its last eight slots.
