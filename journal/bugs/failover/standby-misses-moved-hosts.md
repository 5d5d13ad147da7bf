# A standby missed the move of a joined host

Found by an independent test of the operator's tools, by a model, and reproduced on the real programs.

**Symptom.** A standby with the first bundle started before a `resume --hosts` that moved joined hosts. At its takeover it took a healthy host for lost. With three moved hosts of five, it exited with 2.

**Cause.** It read the addresses from the last generation before the move, and kept the first address of each host.

**Fix.** After each generation it asks an admitted host of the latest one for the joined hosts, and replaces their addresses.

**Cost.** One request after each generation.

**Limit.** The bundle must still have the current addresses of the first hosts.

**Test.** `standby_takes_the_addresses_of_joined_hosts_only_from_a_later_generation` failed without the replacement of the addresses.
