# An unread range held 480 KiB

An independent test of the clients, by a model, found it. Each stalled reader of 1,000 records added 462 to 485 KiB to a node, against the documented 64 KiB.

**Cause.** The whole page was one buffer, which the HTTP library kept until its last byte was sent.

**Fix.** A page of more than 32 records is read once for its status and length, and again in batches as the client accepts them.

**Test.** `range_response_holds_one_batch_at_a_time` fails without the fix. The finder's script measures 34 KiB a connection.

**Cost.** Such a page is read and encoded twice.
