# `resume --bundle` with an older bundle missed joined hosts that were running

Found by an independent test of addresses and takeovers, by a model. [The replacement of duplicate addresses](../resume-and-interruption/t4ops-first-bundle-duplicate-host-address.md) had made it worse.

**Symptom.** The bundle was copied after host 2 had joined. `resume --hosts` then moved host 2, and host 3 joined at its earlier address. `resume --bundle` reached neither, and exited with 2 or took both for lost.

**Cause.** The answers of the admitted hosts only added hosts. Host 2 kept the bundle's address, so that of host 3 looked like a duplicate and was replaced.

**Fix.** The answer from the latest generation also replaces the names and addresses of the known hosts. If the directory exists already, its bundle and plan get them too.

**Cost.** One more request to each host, and two more if an existing directory has an outdated address.

**Limit.** A host reports no addresses once the run is stopping, and `resume` without `--bundle` asks for none.

**Tests.** `takeover_gets_the_addresses_of_joined_hosts_from_admitted_hosts` and `addresses_of_joined_hosts_are_from_the_latest_generation` failed without the fix.
