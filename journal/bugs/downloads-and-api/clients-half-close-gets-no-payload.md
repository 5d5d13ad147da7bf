# A client that half-closes got no payload

An independent test of the clients, by a model, found it. A client that shuts down its sending side after its request, as `nc -N`
does, got no response for a payload that the API had not cached.

**Cause.** hyper takes the end of the stream for a disconnect. TCP shows the difference only once the server writes, and the status is not known before the
retrieval ends.

**First attempt.** With hyper's `half_close(true)` alone, the server no longer notices that a client has left, and
`abandoned_retrieval_is_cancelled_and_keeps_its_permit_until_the_node_answers` fails. [Abandoned requests](clients-abandoned-downloads.md) are the worse bug.

**Fix.** Every response begins with `HTTP/1.`. When the stream ends while a handler runs, the server sends one of those bytes at once and another each second,
and leaves them out of the response. A client that has left answers with a reset, which cancels its request.

**Where else.** It applies to every endpoint. An event stream still ends with the client's stream, because it would otherwise hold the connection of a
subscriber that has left until its next write, for up to 2 s.

**Tests.** `client_that_half_closes_gets_its_payload` failed before. It now waits for the first byte instead of a timeout, and also compares the payload.
`client_that_disconnects_after_a_half_close_cancels_its_retrieval` and `client_that_half_closes_after_pipelined_requests_gets_each_response_intact` are new.

**Cost.** A request is cancelled one round trip later. One whose client disconnects more than 6 s after a half-close, or while a started download waits for
a second retrieval, runs until that retrieval ends.
