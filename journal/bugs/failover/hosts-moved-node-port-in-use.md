# A moved node got a port that was in use

**Found by.** An independent test of several hosts, by a model.

**How it showed.** After `host --join --address IP:10243`, a moved node could not listen. The run was disturbed, and stopped. Another program on the next port of a surviving host had the same effect.

**Cause.** The port of a moved node followed from the moves alone, and ignored the services of joined hosts. The failed bind then counted as a failed replay.

**Fix.** The ports of moved nodes skip the services of the hosts that had joined by then. A node that cannot listen stops the run, names the address and disturbs nothing, so `resume` finishes the run once the port is free.

**Not built.** A node does not take another port by itself if a foreign program has its own. Every process derives the ports from the log, so that would need the port in the log's moves.

**Test.** `moved_node_does_not_get_the_port_of_a_joined_host` in `membership.rs`. It failed without the fix. `moved_node_takes_another_port_if_a_foreign_program_has_its_own` in `tests/cli/host_restart.rs` is expected to fail.
