# A later join reset the logged address of a moved host

Found by an independent test of the operator's tools, by a model, and reproduced on the real programs.

**Symptom.** A joined host was moved by `resume --hosts`, and another host joined afterwards. After a stop, `resume --bundle` with the first bundle started the moved host on the machine on which it had joined. Its stores there were old copies, so they counted as lost and were rebuilt. No row and no acknowledged transfer changed.

**Cause.** Each generation records the addresses that its coordinator knows. At a join, `Replica::learn_hosts` replaced that whole list with the entries of the joins, which have the first addresses.

**Fix.** A known host keeps its name and address, so every generation has the current ones.

**Limit.** A generation that an earlier release has logged can have the first address.

**Test.** `later_join_keeps_the_address_of_a_moved_host` failed without the fix.
