# A builder ignored the second chain corruption that its API found

An independent test of clients, by a model, found the bug of [storage-second-corruption-not-repaired.md](storage-second-corruption-not-repaired.md),
which has the cause, the fix and the test. Its script passes.
