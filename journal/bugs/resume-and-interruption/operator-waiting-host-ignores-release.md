# After a coordinator was killed while its hosts started, every `resume` failed

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Each `resume` with a launcher waited for 30 s, and reported that the previous process of a host had not exited.

**Cause.** `resume` releases the hosts before it starts new ones. A host that still waited for its first plan never read that flag.

**Fix.** The release ends the wait. The flag in the bundle's own plan is cleared first, so only a request can set it.

**Test.** `release_ends_the_wait_for_a_coordinator` failed without the fix.
