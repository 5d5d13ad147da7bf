# Old copies of the voters passed beside a current host

**Symptom.** Of six hosts, five and the run directory were restored from slot 5 after a kill in slot 20. `resume` accepted them, and slot 9 changed from proven to empty.

**Cause.** Only the five voters and the coordinator recorded the versions of stores. The simulation missed it, because its checker excuses a lost flush that no member has
recorded, however old that is.

| Option | Result |
|---|---|
| Every host reports to every host. | 100 hosts would need 10,000 connections. |
| Count a host as outdated if its log ends long before the adopted bound. | The wall clock does not wait for the bound. |
| **The other hosts fetch the voters' records.** | Chosen. The voters relay at most about 10,000 versions in 100 ms. By that formula, 80 hosts with 1,040 nodes are 0.8 s behind. |

**Test.** `one_host_without_a_vote_shows_that_all_other_machines_are_old_copies`.
