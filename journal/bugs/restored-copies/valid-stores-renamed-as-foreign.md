# One undetected foreign store made hosts rename every valid store

**Found by.** An independent test of runs on several hosts, by a model. It was a regression of the [comparison of replaced stores](resume-accepts-other-continuation.md), and was never released.

**Symptom.** One validator of 8 had a store of another continuation that the comparison had missed. Three hosts then restarted from exact copies of their own data.
They renamed all 8 of their stores to `data.foreign-<time>`, and the run lost 53 to 64 payloads.

**Cause.** A store counts as a reference once its node has started from it, and one conflicting reference was enough for a rename, although others confirmed the copy.

**Fix.** A host renames a store only if the references of at least two nodes conflict with it and none confirms it. The minimum of two protects the copies when the
foreign store is the only reference. A host asks the other hosts unless one of its own stores confirms the copy.

**Test.** `store_is_foreign_only_if_several_references_conflict_and_none_confirms_it` fails with the previous rule.

**Cost.** A host sends the request for references in more cases. A foreign store is kept if only one reference exists.

**Open.** A reference whose chain ends before the continuations diverge, such as that of a node that has been down since then, confirms a foreign store, which is then kept.
A host cannot tell it from a reference that trails by one slot, because it does not know the slot of the divergence. Ignoring such references would rename valid stores again,
which is worse than one faulty node. `store_is_foreign_although_a_lagging_reference_has_its_prefix` shows it, and is expected to panic.
Valid copies are still renamed if every reference is foreign and there are at least two.
