# A moved node got a port that was in use

**Found by.** An independent test of several hosts, by a model.

**How it showed.** After `host --join --address IP:10243`, a moved node could not listen. The run was disturbed, and stopped. Another program on the next port of a surviving host had the same effect.

**Cause.** The port of a moved node followed from the moves alone, and ignored the services of joined hosts. The failed bind then counted as a failed replay.

**Fix.** The ports of moved nodes skip the services of the hosts that had joined by then. A node that cannot listen stops the run, names the address and disturbs nothing, so `resume` finishes the run once the port is free.

**Foreign programs.** Every process derives the ports from the log. At a seal, each host therefore probes the ports that moved nodes would get there, and the generation's entry lists those that are in use.
The moves of that generation skip them. That costs one `bind` for each node of the run, at each seal. A program that takes a port after the seal still stops the run as above, as it does for a node that never moves.

**Test.** `moved_node_does_not_get_the_port_of_a_joined_host` in `membership.rs`. It failed without the fix. `moved_node_takes_another_port_if_a_foreign_program_has_its_own` in `tests/cli/host_restart.rs` was expected to fail, and passes unchanged.
The simulation's checker requires each generation to log the occupied ports of the hosts that get nodes.
