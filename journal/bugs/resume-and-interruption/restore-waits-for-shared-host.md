# After two killed `resume` commands, each further one waited 30 s and exited with 2

Found by an independent test of the start of a run, by a model.

**Symptom.** The first killed command launched three hosts in one process, and the second one had the address of the parent among its own. Each later
`resume` failed with "the previous process of host 1 has not exited within 30s".

**Cause.** A released host answers until its children have exited. The restore of the start files released only the addresses of the last killed
command, and the children had others. `release_hosts` also leaves an address after one failed request, so it missed a child that bound it later.

**Fix.** `release_hosts_with_children` polls every address in `stale-hosts.json` for as long as the release lasts. The restore and `resume` with a launcher both use it.
The restore spares the hosts that the user has started at those addresses.

**Cost.** One more thread for each recorded address during a release.

**Test.** `child_host_is_released_at_a_stale_address_and_at_one_that_it_binds_late` failed without the fix.
