# A lost host was never replaced on a machine that maps its name to 127.0.1.1

**Found by.** An independent test of deployments, by a model.

**How it showed.** Each relaunch failed with "cannot reach 127.0.1.1:10239".

**Cause.** The coordinator sent only the machine's name, which the machine resolved differently.

**Fix.** The task has the address that the coordinator has resolved, as for the first hosts.

**Tests.** `host_listens_at_the_given_address_without_resolving_its_name` in the agent. It uses the new parameter, so it could not run against the old code; the finder's script showed the bug there and passes now.
