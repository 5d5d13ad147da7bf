# A crash of the relays cost honest proposers their slots

**Found by.** An independent test of the limits that the manual admitted, by a model.

**Symptom.** The fastest third of 64 validators crashed 315 ms into a slot, with 100 ms added to each hop. In 150 crashes, 11 later slots were lost as `outcome-rejected`.

**Cause.** The report blamed the proposer's fixed waits. The traces showed that the relays had crashed while they forwarded the prevote certificate, so most validators lacked it at the deadline.

1. Their uncertified views (O4) went only to the default relay, which was down. The relays that had solicited observations got only the observations.
2. If the next proposer was down too, those validators still lacked the certificate a slot later. O4 covers only the block's own slot, so they signed no view of the head, and no evidence formed.

**Fix.** An uncertified view goes to the same relays as the observation. Every node that holds the certificate sends it to the candidates of the next two slots
([O7](unreleased-head-certificate.md)), and a candidate broadcasts it with its request for observations. We did not extend O4 to later slots, because that changes what validators may sign.

| State | Lost slots, seeds 1 to 3 |
|---|---|
| 0.4.0 | 11 |
| O7 as in the unreleased work | 11 |
| The uncertified view's relays, and the broadcast | 5 |
| The candidates of two slots | 0 |

Seeds 4 to 15 then still lost 2 slots. In the one that we traced, the certificate first appeared in a bid, so builders now apply O7 too.

**Where else.** Prevotes and votes are each solicited by their own announcement.

**Tests.** `crash_of_the_fastest_third_during_a_slot_costs_no_running_proposer_its_slot`, and the cases `uncertified-views-sent-to-down-relay` and `certificate-missed-before-empty-slot`, which fail on
0.4.0. The mutants are `o4-relays` and `o7-broadcast`. The script passes.

**Cost.** While the head has no vote certificate, each node sends two more messages a slot and the proposer one more broadcast, for up to eight slots.
