# A finished run was marked complete before its stores were durable

An independent test of storage, by a model, found the bug of [operator-complete-run-not-durable.md](operator-complete-run-not-durable.md),
which has the cause, the fix and the test. Its script passes.
