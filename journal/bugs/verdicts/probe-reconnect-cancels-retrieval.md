# The probe cancelled its own retrieval on a slow clock

An independent test of the API, by a model, found it in the code. It was not reproduced in a live run.

The probe's socket times out in wall time, and the probe reconnects while run time remains. A node cancels a retrieval when its last client
disconnects. A retrieval that needed over 11 s of wall time therefore restarted at each reconnect, and could count as failed.

After half of the timeout, a HEAD request now joins the retrieval and stays connected until the fetch ends. It costs a thread for each fetch and a
connection for each slow one. It counts as a late request, so a lost payload may be reported at the request's timeout instead of the node's.

`retrieval_keeps_a_client_while_its_request_is_repeated` does not compile without the fix. `head_request_starts_a_retrieval_and_gets_no_body`
checks the node's side.
