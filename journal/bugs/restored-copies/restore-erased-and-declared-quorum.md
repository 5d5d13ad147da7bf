# `resume` accepted a lost quorum if a part of it was declared

**Found by.** A review of `resume`, by a model, after a test had seen it accept 4 of 7 erased stores.

**Symptom.** With `--lost-hosts` for 3 of 7 validators and the stores of 2 more erased, `resume` started the nodes, and no further slot was saved. No record changed.

**Cause.** `check_lost_hosts` counted only the declared stores, and `compare_locks` only the others. It took two erased stores for validators that had not voted.

**Fix.** `compare_locks` refuses a run in which both kinds together are a quorum.

**Where else.** Accepting 4 of 7 erased stores is no bug. The limit is a quorum, 5 of 7: every later certificate needs one of the 3 validators that are locked on the
saved chain, and `resume` refuses if fewer have that lock. We killed runs in slot 12, erased 4 stores, and compared the records of every node with those from before
the kill, on one machine and on three hosts, also with the 3 other validators and the builders paused for 16 slots. None of 19,191 comparisons differed. Each run reported
"fault model exceeded" for exactly the 4 validators, and both deployments refused 5 erased stores. A host whose directory or event logs are absent is still refused without `--lost-hosts`.

**Test.** `erased_and_declared_stores_are_accepted_only_while_they_are_no_quorum`. It was not run without the fix, but the case above was, and now exits with 2.

**Cost.** Such a run cannot be resumed until enough stores are restored.
