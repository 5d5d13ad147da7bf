# A flipped bit was reported as a rollback

An independent test of storage, by a model, found the bug of [core-corrupt-chain-false-rollback.md](core-corrupt-chain-false-rollback.md),
which has the cause, the fix and the test. Its script passes.
