# A half-close after `HEAD /v1/events` dropped the later responses

**Found by.** An independent test of the clients, by a model. It is a gap in [the fix for half-closed connections](clients-half-close-gets-no-payload.md).

**Symptom.** A client sent `HEAD /v1/events` and further requests on one connection, and closed its sending side. The server closed the connection without the responses that were still due.

**Cause.** The server took every response with the type `text/event-stream` for a subscription, which ends with the client's stream. The response to `HEAD` has that type and no body.

**Fix.** A response to `HEAD` starts no subscription.

**Test.** `client_that_half_closes_gets_the_responses_after_a_head_request_for_events` fails without the fix.

**Cost.** None.
