# A run directory or a store of another continuation was accepted

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A backup was resumed twice, and the continuations saved different blocks. `resume` accepted the run directory of one with the hosts of the other, and
reported false violations. If that directory had been interrupted, `resume` instead ended the other continuation's running hosts. A store of the other continuation that
was put in place while its node was down made the node serve conflicting records.

**Cause.** `resume` compared the rows only with the last eight slots of each store, so a store that was further ahead was never compared. It compared nothing beside
running hosts, and a host compared nothing when it restarted a node.

**Fix.** A block's id covers its ancestors, so one comparison at the last slot that two chains share decides.

- `resume` reads every store at the last saved row, on one machine and through a request to stopped or running hosts. It does so before it adopts the plan of running hosts or releases them.
  Running hosts are refused only if no store confirms the rows, because a conflict among their stores is a fork that the checker must report.
- Before a host restarts a node whose store is a copy, it compares that store with up to eight stores that are no copies, and with those of the other hosts unless one of its own
  confirms the copy. It renames a store that [several contradict and none confirms](valid-stores-renamed-as-foreign.md) to `data.foreign-<time>`, and the node starts empty. A store that the node wrote itself is never compared, so no fork is hidden.

**Tests.** `run_directory_and_store_of_another_continuation_are_not_accepted_by_hosts` and `store_of_an_abandoned_continuation_is_renamed_during_a_run_and_an_older_copy_is_kept`
fail without the fix. `blocks_conflict_only_if_they_differ_and_share_a_slot` covers the comparison.

**Cost.** The hosts' service has two more requests. On the wall clock, a host that does not answer can delay the start of a node with a copied store by the request's timeout.

**Limits.** Continuations that [differ only after the last saved row](operator-abandoned-continuation-store.md) still pass `resume`. During a run, a store passes if it
differs only after the tips of the compared stores, or if it was restored without replacing its `identity` file, so that it does not count as a copy.
`store_that_is_restored_without_its_identity_file_counts_as_replaced` shows the latter, and is expected to panic. The fixes of two regressions,
[renamed valid stores](valid-stores-renamed-as-foreign.md) and [a refused fork](resume-refuses-own-fork.md), each add a limit.
A store that passes because it is ahead of the compared tips can harm more than its node. With and without the comparison,
the checker took that store's blocks as the committed chain and reported violations of the other nodes, or the chain stopped at that store's tip.
