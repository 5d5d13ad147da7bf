# The loss of one of three hosts stopped the run while another host had no nodes

**Found by.** An independent test of moves between hosts, by a model.

**How it showed.** A slow host had handed over all its nodes, and stayed a member. The host with over two thirds of the stake was then lost: "3 shards of the payload of slot 1
would remain, and 12 are required". The run could not be resumed. 0.6.0 failed too.

**Cause.** The selection of spare shards counted only the hosts with nodes. It took three hosts for two, which need not survive the loss of the larger one, and deleted the spare
shards. Likewise it took four hosts for three, and covered one loss instead of two.

**Fix.** It counts the members of the generation, as the selection of a checkpoint's holders does.

**Cost.** A leaving host is a member without nodes until it departs, and it counts too. If the checkpoint after its handover needs spare shards, that checkpoint and the
departure wait until the moved stores are rebuilt. By the code, that is the usual case when one of four hosts leaves, and can happen with three. The delay was not measured.

**Tests.** `host_with_most_of_the_stake_is_rebuilt_while_one_of_three_hosts_has_no_nodes` and `two_lost_hosts_are_rebuilt_while_one_of_four_hosts_has_no_nodes` were seen to
fail without the fix. `member_count_includes_a_host_without_nodes` came with the agent's new method. With the finder's script the run continues, in 1 of 1 runs.
