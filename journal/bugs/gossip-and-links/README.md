# Bugs: gossip and links

- [Under `announced` gossip, a payload reaches only two faulty validators](announced-publisher-has-small-mesh.md)
- [The backlog of a slow link outlasted its fault](backlog-outlasts-bandwidth-fault.md)
- [A few control messages lowered BBR's bandwidth estimate](bbr-estimate-collapses.md)
- [A restarted builder's payloads stayed late until the subscriptions were renewed](builder-restart-stale-subscription.md)
- [A builder that gossip misses costs a slot under `view-merge-unsigned`](builder-without-mesh-bids-noop.md)
- [The repair timers of large proofs multiplied](core-proof-gossip-timers-multiply.md)
- [With few peers and a third down, a validator stayed outside gossip](few-peers-isolate-validator.md)
- [Six fuzz seeds exhausted the memory](fuzz-gossip-timers-exhaust-memory.md)
- [Requests for a snapshot filled a slow downlink for 20 slots](fuzz-recovery-on-slow-downlink.md)
- [Retries and pushes starved the retrievals on a slow downlink](fuzz-retrieval-on-slow-downlink.md)
- [A late 4 MB proof emptied a later slot under `whole` gossip](gossip-late-large-proof-empties-later-slot.md)
- [A late 4 MB proof still emptied a later slot under `whole` gossip](gossip-late-proof-still-empties-later-slot.md)
- [Under `sampling`, validators with few peers stayed outside the gossip of proofs](gossip-sampling-proof-mesh-not-reconnected.md)
- [Under `whole` gossip, a late payload or large proof cost the next slot](known-whole-gossip-costs-successor.md)
- [`lazy_degree` had no effect below a quarter of the peers](lazy-degree-ignored.md)
- [With 4 MB proofs, `whole` gossip and packet loss, most slots are empty](lead-lossy-whole-gossip-empties-slots.md)
- [The upload queue's bound omits the pauses after stale proofs](lead-upload-queue-omits-pauses.md)
- [One dropped round stopped a connection under BBR](link-bbr-zero-sample-stalls-connection.md)
- [A mesh lost some honest blocks if nine validators in ten did not forward](mesh-keeps-peers-that-do-not-forward.md)
- [A third of the stake down cut builders off from the mesh](model-mesh-isolates-builder.md)
- [Under `whole`, a third that forwards no 2 MB payload emptied an honest proposer's slot](no-forward-under-whole-empties-slot.md)
- [Relays that do not forward make an early payload late on a slow network](non-forwarding-relays-delay-payload.md)
- [Under `whole` gossip, a retrieval in parts stalled if the holders were congested too](protocol-whole-retrieval-regresses.md)
- [With 1,000 builders, 17 of 40 slots without a fault were no-ops](publisher-serves-every-builder.md)
- [A backlog of pushed chunks did not start the backoff](pushed-backlog-starts-no-backoff.md)
- [Under `whole` gossip, a late large proof still cost slots in a small network](rules-whole-gossip-still-costs-successor.md)
- [A short pause restarted the busy period of a saturated downlink](short-pause-restarts-busy-period.md)
- [A backlog on a slow downlink never drained](slow-downlink-collapse.md)
- [One slow validator made an honest block a no-op under `segmented` gossip](slow-root-delays-stripe.md)
- [Slow uplinks started the backoff on idle downlinks](slow-uplinks-start-backoff.md)
- [Retrieval parts filled a holder's slow uplink ahead of its blocks](tcore-parts-starve-holder-uplink.md)
- [A reserved retrieval crawled on an idle downlink](tcore-reserved-retrieval-idles-link.md)
- [The copies for backup roots delayed a slow builder's large proof](tcore2-backup-roots-delay-large-proof.md)
- [A builder's congested uplink stayed congested](tcore2-builder-uplink-congestion-persists.md)
- [A reservation left a retrieval only parts that could not use the downlink](tcore3-retrieval-crawls-on-short-slots.md)
- [The halved repair budget loses slots of a slow builder under packet loss](tfinal-halved-repair-budget-loses-slots.md)
- [Backup relays overloaded a builder's limited uplink](tproto-backup-relays-overload-builder.md)
- [A builder deferred the repair of a lost chunk behind its large proof](tproto-deferred-repair-waits-behind-proof.md)
- [Under `whole`, a downlink kept the rate of a `bandwidth` fault for many slots after its end](tproto-fair-queue-outlasts-bandwidth-fault.md)
- [A long round trip limited a retrieval like a congested holder](tproto-retrieval-throttled-by-round-trip.md)
- [Packet loss and a short delay fail retrievals on a slow downlink](tpush-loss-starves-parts.md)
- [Under unpaced `whole` gossip, parts cost up to a third of the blocks on slow uplinks](tpush-unpaced-parts-cost-blocks.md)
- [Under unpaced `whole` gossip, parts fail more retrievals under packet loss](tpush-unpaced-parts-fail-under-loss.md)
- [A delay that began during a retrieval kept its window at the minimum](tretr-delay-after-first-part-starves-retrieval.md)
- [Repairs ahead of a builder's backlog made its proofs late](tretr-repair-budget-sustains-noops.md)
- [Under unpaced `whole` gossip, retrievals failed on links that could carry them](unpaced-whole-pushes-starve-retrieval.md)
- [Runs on a real network had invalid timing](unreleased-real-network-timing.md)
- [A validator whose mesh peers were all down missed two payloads](validator-mesh-down.md)
- [A withheld payload made the next honest block a no-op beside crashed roots](withheld-payload-ends-subscriptions.md)
