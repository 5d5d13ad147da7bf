# A machine that could not reach one host joined and was lost again and again

**Found by.** An independent test of 0.6.0, by a model. Another model reproduced it with a packet filter between two of three launched hosts.

**Symptom.** The cut-off host was lost, and the launcher added a new one on its machine. That got nodes, stalled the clock for `--failover-timeout`, and was lost too.
Four hosts were lost in 80 s. No row changed, but each round discarded stores and cost two replays.

**Cause.** A join needed an answer from only one host.

**Fix.** Each answer to a join names the members. A new host asks to join only once every member answers it. It names the silent ones after 10 s. A launched one then exits, and the launcher repeats it.

**Cost.** A machine cannot join between the failure of a member and its failover. A cut that spares the new machine's own connections still costs the rounds, ever more seldom.

**Test.** `machine_joins_only_if_it_reaches_every_member`. The fix adds the list that this test sends, so the failure was seen only with the packet filter.
