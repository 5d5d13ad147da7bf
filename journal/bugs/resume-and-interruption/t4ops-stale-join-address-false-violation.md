# `resume --hosts` gave two hosts one address, and a correct run exited with 1

Found by an independent test of the operator's tools, by a model. Release 0.6.0 has the bug too.

**Symptom.** A machine joined at `X:10240`, and `resume --hosts` later put an initial host on X. If the joined host had never been admitted, the checker got each event of the initial host twice, and reported violations and lost disks. If it was a member, one of the two could not listen, and `resume` exited with 2.

**Cause.** `Bundle::relocate` assigned the ports of the initial hosts and the nodes without regard to the joined hosts. No request named the host that it was for, so the answer of any process with the run's key counted.

**Fix.**
- `relocate` moves a joined host, even one that has left, off an address that it has just assigned.
- Each client of `ClusterSettings::create_client` names its host in every request, and the service of another host refuses it with `HostMismatch`.
- Three callers ask whichever host has an address, because they look for any running process: `list_admitted_hosts`, `release_hosts` and `is_stale_release`.
- A waiting process with an outdated bundle exits when it gets a plan. The coordinator therefore still sends the first plan to a process that refuses it as another host, and uses none of its answers.

**Cost.** A request has up to 9 more bytes, and the version of the request protocol is 7. No file format has changed.

**Tests.** `relocation_gives_no_address_twice`, `client_takes_no_answer_from_another_host` and `service_refuses_a_request_for_another_host` failed without the fix. `outdated_host_at_the_address_of_another_host_exits` covers the last point.
