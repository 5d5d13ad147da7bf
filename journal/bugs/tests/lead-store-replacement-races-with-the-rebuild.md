# Two tests that replace the store of a crashed node are unreliable

**Symptom.** `store_of_an_abandoned_timeline_or_of_an_earlier_generation_is_renamed_during_a_run` failed in both of two runs, once in `remove_dir_all` and once in `cp`.
`run_directory_and_store_of_another_timeline_are_not_accepted_by_hosts` timed out once at a load of 400, while it waited for the validator. It passed at a lower load.

**Suspected cause.** After the failed deletion, the directory held only a newly written `chain-0000000000`. So the agent probably rebuilds the archives while the test replaces the store.
The timeout was not traced.

**Fix.** Since 3d59ec5c, the tests copy beside the store and then rename both directories. The timeout remains unexplained.
