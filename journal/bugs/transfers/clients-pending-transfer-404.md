# A pending transfer was reported as unknown

An independent test of the clients, by a model, found it. After 4,096 later submissions a builder answered 404 for a transfer
in its pool, and then executed it. The API's own list was shorter than the pool, and lacked forwarded transfers.
[The pool now gives the status](clients-full-mempool.md), also of those.

The test is `pool_of_the_builder_decides_admission_and_status_of_a_transfer`. The finder's script now gets `200 pending`.
