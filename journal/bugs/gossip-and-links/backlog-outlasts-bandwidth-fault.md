# The backlog of a slow link outlasted its fault

**Found by.** Fuzz seed 72000153, one of 2,700 that ran after [the fix of retries](fuzz-retrieval-on-slow-downlink.md). Version 0.6.0 fails it too.

**Symptom.** Ten of 12 validators have 200 kbit/s until slot 21, and the payloads of slots 19 to 21 have 2 MB. The honest block of slot 30 was a no-op with `payload-late`.
A traced validator still received 870 kB of the chunks of slot 19 in every slot up to 31, which is three connections at the fault's rate.

**Cause.** The link model fixed a message's arrival when it was written. A connection paces its bytes at the rate of the recipient's downlink, and nothing bounds that backlog,
so it kept the fault's rate for many slots, and later chunks waited behind it. The queues of the uplink and the downlink keep their rate too, but `max_queue_delay` bounds them.

**Fix.** While a fault limits a downlink, the sender keeps the messages for it until shortly before they arrive (`DownlinkBacklog`). It reads the rate ten times a real-world second,
and computes the arrivals again if the rate has risen. At a constant rate each arrival is what it was. Both engines use it, under Reno, CUBIC and BBR.

**Elsewhere.** Fuzz seed 2088 then showed the same in the fair downlink of `whole` gossip, which accepts one message of any size from each connection. Several shards of 1 MB blocked it for 8 slots
after the fault. It now uses the present rate for each message (`fair_queue_drains_at_the_new_rate_when_a_limit_ends`). The case `fair-queue-outlasts-bandwidth-fault` failed before.
An independent test, by a model, found that too, with downlinks of 20 kbit/s. Its runs lost 11 to 16 slots after the fault, and now lose at most one.

**Failed attempt.** Dropping what would wait longer than `max_queue_delay` for the downlink took three lines, and the seed passed. But it changed the results during a fault and on links that are always slow:
under unpaced `whole` at 1,200 kbit/s, 30 runs had 232 no-ops instead of 76, and an existing test failed. With the chosen fix they have 73.
Reading the end of the fault from the schedule was no option, because a fork or a fault command can change that end later.

**Cost.** Runs without a fault that limits a downlink keep their rows. With one, the rows can change from the fault's start: a sender that crashes now loses its backlog, and simultaneous events can change their order.
A sender with a backlog has 120 more events in a standard slot.

**Tests.** `blocks_are_proven_soon_after_large_payloads_on_slow_links` has the shrunk case, and was an expected failure. `backlog_of_a_limited_downlink_follows_its_current_rate` tests the link alone.
It uses the new interface, so it could not run without the fix.
