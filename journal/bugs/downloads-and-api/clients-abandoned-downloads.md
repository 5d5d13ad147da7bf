# Abandoned requests made other requests fail

An independent test of the clients, by a model, found it. After clients had given up on 40 payloads during a stall, a node answered
`payload_unavailable` at once, without asking any validator.

## Cause

The API's permit belonged to the request, so a disconnect or a timeout released it while the node's retrieval continued. The node then reached its own
limit of 40, and the API reported that refusal as missing shards.

## Fix

Each retrieval has a task that owns its permit. When its last client has left, the task sends `PayloadRequestCancelled`. The node then sends no further
request, and does not count the retrieval toward its limit. The task keeps its permit until the answers in transit have arrived, or for two
slots. Otherwise a client that disconnects after each request would bypass [the window](clients-parallel-downloads.md). A cancelled retrieval reports no
failure, because a new request for the same payload could receive it.

**Elsewhere.** The API's own timeout takes the same path. A builder or validator whose retrieval is refused repeats it, and tells no client.

## Tests

`abandoned_retrieval_is_cancelled_and_keeps_its_permit_until_the_node_answers` does not compile without the fix.
`cancelled_retrieval_sends_nothing_and_reports_no_failure` failed while the core ignored the cancellation. With the finder's script no request gets `payload_unavailable`.

## Cost

None was measured.
