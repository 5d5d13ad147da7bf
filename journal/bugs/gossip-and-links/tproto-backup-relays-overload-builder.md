# Backup relays overloaded a builder's limited uplink

**Found by.** An independent test of [the backup relays](mesh-keeps-peers-that-do-not-forward.md), by a model. It was a regression from them, and no release had it.

**Symptom.** With unequal stakes, `announced` gossip and a `bandwidth` fault on the builders' uplinks, 27 of 120 slots were proven instead of 118.

**Cause.** The number of relays followed the configured uplink, which a fault does not change. The payload was still spreading when they asked, and their copies delayed it and the next one.

**Fix.** A relay asks only once no new chunk has arrived for a quarter of the delay bound. The publisher measures the time until its first peer holds the payload, and serves at most as many relays
as that time fits into the delay bound. The case proves 118 slots again, and the tester's three other settings prove as many as before the backup relays.

**Failed attempt.** With only that bound, 5 of 3,200 slots under `no-forward` were no-ops again. A late block delays the first delivery too, and the draw then missed a large validator.
Validators with at least a third of one relay's share of the stake no longer depend on the draw. In another slot, sparse chunks looked like a saturated downlink, and requests to peers that never answer
filled its budget. The budget no longer withholds the request of a backup relay.

**Test.** `backup_relays_do_not_overload_a_limited_builder` has the first seed, which the program without the fix fails.
