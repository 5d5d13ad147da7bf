# A download that followed an abandoned one failed on several hosts

An independent test of the clients, by a model, found it. 0.4.0 did not have it, because it cancelled no retrieval.

**Symptom.** In a fault-free run on five hosts, a client disconnected during a retrieval and asked for the same payload again. After 10 s it got
`payload_unavailable`. With `network.time_scale = 15`, 3 of 3,288 such requests failed.

**Cause.** While a host waits for the result of a round, `Grant::input_time` follows the latest time that another host may reach. The result can be
earlier, so the input time can decrease. The node ordered clients' inputs by that time. It handled the old `PayloadRequestCancelled` after the new
`PayloadRequested`, dropped the retrieval and never answered. Submitted transfers could change their order in the same way.

**Fix.** `Driver::queue_client_inputs` gives each input at least the timestamp of the previous one. In five runs, 0 of 89,880 requests failed.

The scheduler is unchanged. `hold_node`, `attach_node` and `end_epoch` need a time that no host has reached, and the lower value is still one. If the
scheduler's time never decreased, every request would wait for the time that its host last reported, which [the design](../../decisions/multi-host-clock.md) rejects.

**Cost.** An input waits for the node's previous one, whose timestamp can be most of a slot ahead.

**Test.** `client_inputs_keep_their_order_if_the_input_time_decreases` fails without the fix.
