# `slotsim-history` took the connection limit for a violation

**Found by.** An independent test of clients, by a model.

**Symptom.** A node with 1,280 subscribers answered a malformed request with the documented 503, and the history checker exited with 1.

**Cause.** Such a node does not parse the request, and the client recorded only the status.

**Fix.** After an unexpected status the client reads the body, and records the error `overloaded`. The checker accepts only that error.

**Where else.** An event stream reports it with status 200, which is accepted too. Earlier histories lack the error, and keep their verdict.

**Test.** `malformed_request_may_get_overloaded_and_no_other_503`, which was not run without the fix. The script passes.

**Cost.** None.
