# A download waited in the retrieval queue without a limit

An independent test of the API, by a model, found it. With 64 downloads on each validator and a window of one payload, requests took up to 26 slots.

Every success of another retrieval restarted a queued request's timeout, so a busy node never answered `overloaded`. The timeout of 10 s or 8 slots
is now fixed. A shorter one would refuse requests that the node can serve within 8 slots. A download whose buffer was evicted keeps the old rule,
because its head is sent and an error would truncate it.

`queued_request_gets_overloaded_at_its_timeout_although_the_queue_advances` failed without the fix. The cost is that a client must retry the part of
a burst that does not leave the queue in time.

With the finder's script, 1,075 requests got their payload and 472 got `overloaded`, after a median of 8 slots and at most 9.
