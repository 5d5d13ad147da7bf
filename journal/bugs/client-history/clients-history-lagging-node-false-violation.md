# The history checker required an expired payload from a node that lagged

**Found by.** An independent test of the clients, by a model.

**Symptom.** With retention and one slow disk, `slotsim-history` exited with 1, because that node answered `payload_unavailable` for a payload that had expired 16 slots earlier.

**Cause.** A node knows of an expiry only from its own saved slot. The checker ignored the retention for that answer, although availability is promised only for unexpired payloads.

**Fix.** The checker accepts the answer if, before it arrived, some node had reported a saved slot at which the payload is expired.

**Where else.** The final audit already used the highest reported slot. `payload_expired` is still judged by the slot of the node that gave it.

**Test.** `accepts_an_unavailable_payload_only_if_it_had_expired_on_some_node` fails without the fix. It also requires a violation in the last slot of the retention, and if the
expiry was reported only after the answer. The script passed 5 of 5 times.

**Cost.** None.
