# A client that half-closes gets no payload

This bug is open. An independent test of the clients, by a model, found it. A client that shuts down its sending side after its request, as `nc -N`
does, gets no response for a payload that the API has not cached.

**Cause.** hyper takes the end of the stream for a disconnect. TCP shows the difference only once the server writes, and the status is not known before the
retrieval ends.

**Attempt.** With hyper's `half_close(true)`, the server no longer notices that a client has left, and
`abandoned_retrieval_is_cancelled_and_keeps_its_permit_until_the_node_answers` fails. [Abandoned requests](bug-clients-abandoned-downloads.md) would then
keep their connections and their positions in the queue, which is the worse bug. Writing the first byte of the status line early, to provoke a
reset, was not built: it needs a layer beneath the HTTP library.

**Test.** `client_that_half_closes_gets_its_payload` is expected to fail.
