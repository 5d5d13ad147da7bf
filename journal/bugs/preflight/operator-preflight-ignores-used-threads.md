# The preflight ignored the user's other threads

Found by an independent test of the operator's tools, by a model.

**Symptom.** Under `ulimit -u 200` with 100 other processes, the run failed at node 34 with exit status 3.

**Fix.** The threads of the user's processes are subtracted from that limit.

**Test.** `threads_that_the_user_already_has_count_toward_the_limit`. It does not compile without the fix, so it was not seen to fail. The
script passes.

**Cost.** One scan of `/proc`.
