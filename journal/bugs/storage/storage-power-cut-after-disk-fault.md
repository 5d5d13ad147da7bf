# A power cut after a disk fault gave two false violations

An independent test of storage, by a model, found the bug of [operator-power-loss-after-disk-fault.md](operator-power-loss-after-disk-fault.md),
which has the cause, the fix and the test. Its script passes.
