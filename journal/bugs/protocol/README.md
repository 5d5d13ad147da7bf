# Bugs: protocol

- [Half of a group lacks a large proof, and the builder does not answer](acknowledging-relay-blocks-backup-relays.md)
- [A proposer verified the same evidence for every bid, and missed the only `proven` one](bid-evidence-verified-repeatedly.md)
- [A block waited behind its proposer's shards and missed the prevote deadline](block-queued-behind-shard.md)
- [A builder with a slow downlink never regained its state](builder-never-recovers-on-slow-downlink.md)
- [A restarted builder did not serve the open snapshot](builder-restart-forgets-open-snapshot.md)
- [Under packet loss, 40 recovering builders stopped the chain ten times as long as one](builders-replay-under-packet-loss.md)
- [Builders that restarted in a stall of the votes bid nothing for 13 slots](builders-restart-in-vote-stall.md)
- [After a pause, `committee` lost a further slot or accepted a late proof](committee-accepts-late-proof-after-pause.md)
- [The committee was no random sample](committee-is-no-random-sample.md)
- [A committee's false evidence halted the chain](core-committee-evidence-permanent-halt.md)
- [A withheld payload without transfers halted the chain](core-empty-payload-permanent-halt.md)
- [A large proof that only the builders had halted the chain](core-large-proof-permanent-halt.md)
- [Memory and disk grew during a one-way partition](core-one-way-partition-unbounded.md)
- [A payload was lost after a Byzantine fault had ended](core-payload-lost-after-byzantine-fault-ends.md)
- [A healthy builder paused its replay for three slow ones](core-replay-pause-stalls-chain.md)
- [With a short retention, builders that restarted in a stall still bid nothing for 13 slots](core-retention-disables-parallel-fetch-in-stall.md)
- [A withheld payload halted the chain under the rules without evidence](core-withheld-payload-permanent-halt.md)
- [Two failed relays kept a proof from their group until after the deadline](crashes-delay-proof.md)
- [A healthy first candidate yielded its slot to a slow one](demoted-proposer-yields-to-slow-candidate.md)
- [Duplicate proofs filled a builder's uplink](duplicate-proofs-fill-uplink.md)
- [The builder drops a backup relay's query that closely follows a large proof](early-backup-query-is-dropped.md)
- [Early samples and a colluding bidder emptied the next slot](early-samples-and-a-colluding-bidder.md)
- [A withheld proof costs a slot beside false observers and a slow validator (open)](evidence-follows-proposal.md)
- [A withheld payload cost a slot beside false observers and a slow validator](false-observers-lack-shards.md)
- [An early honest block became a no-op](fuzz-honest-block-noop.md)
- [An honest proposer lost its slot inside the delay bound](fuzz-honest-slot-lost.md)
- [Validators behind a relay that did not forward never got the slot's block](fuzz-no-forward-delays-payload.md)
- [A node lagged or was not ready after the faults had ended](fuzz-node-not-recovered.md)
- [Sampling timers took all memory](fuzz-sampling-timers-exhaust-memory.md)
- [An honest block became a no-op although its successor's proposer held the payload](half-timely-block-vetoed.md)
- [Memory grows while every prevote certificate is hidden (open)](hidden-certificates-grow-memory.md)
- [A crash of the relays cost honest proposers their slots](known-down-relays-lose-slots.md)
- [A live pause grew memory without limit](known-paused-node-memory.md)
- [Under `sampling`, a withholding builder and a lying third cost the next slot](known-sampling-withholder-costs-successor.md)
- [`on-demand-volatile` dropped a timely proof after a crash](known-volatile-views-drop-proof.md)
- [A late certificate of an equivocated block empties an honest slot](late-certificate-of-twin-empties-slot.md)
- [A late `noop` bid overtook its `proven` bid, more often on the live engine](late-noop-bid-overtakes-proven-bid.md)
- [A `late` proposer lacked the shard for its own `proven` block](late-proposer-lacks-shard.md)
- [`block_received_count` was below the number of frozen views (no bug)](lead-block-received-count-below-frozen-views.md)
- [A stall under `skip-absent` produced only empty slots (no bug)](lead-skip-absent-stall-has-only-empty-slots.md)
- [Did c157985 narrow the promise about successors, or the fuzzer's draw?](lead-successor-promise-narrowed.md)
- [The weaker rules drop timely proofs while validity holds](lead-weaker-rules-drop-timely-proofs.md)
- [Leads about faults and results that needed no change of the code](leads-of-faults-and-results.md)
- [Builders on lossy links delayed the recovery of the others](lossy-builders-delay-recovery.md)
- [One fuzz seed with 913 validators takes minutes](many-small-aggregates-slow-virtual-run.md)
- [A proven payload was lost, because its shards were no codeword](miscoded-payload-proven.md)
- [A validator behind a failed relay missed the block or its proof](missed-block-lacks-proof.md)
- [`no-forward` on the fastest fifth of the validators made every honest block a no-op](model-no-forward-makes-noops.md)
- [Snapshots got no certificate while many small validators were down](model-snapshot-collector-ignores-stake.md)
- [A proposer with a late payload took a `noop` bid that had overtaken its `proven` bid](noop-bid-overtakes-at-late-proposer.md)
- [Under a weaker rule, `omit-proof` can empty six slots of honest proposers in a row](omit-proof-empties-every-second-slot.md)
- [One honest `late` member makes a block a no-op under `committee`](one-late-member-vetoes-committee.md)
- [A healthy validator skipped a snapshot and was no longer ready](overlapping-snapshot-windows.md)
- [A Byzantine observation hid an accepted late proof](paused-equivocator-restores-view.md)
- [Proposers waited in every slot for evidence that a committee could not form](proposer-waits-for-absent-committee.md)
- [The chain halted under `frozen-only` after every node had evicted the head's payload](proven-bids-for-evicted-payload.md)
- [Under `sampling`, a withheld payload emptied the next slot of three validators](pushed-shard-misses-prevote.md)
- [Repair drew its rebuilders by count instead of by stake](repair-draws-rebuilders-by-count.md)
- [A restarted validator took no part in the open snapshot](restart-forgets-open-snapshot.md)
- [Old certificates made a wiped node with a slow clock caught up](rules-caught-up-by-old-certificates.md)
- [A lower bid won while a higher `noop` bid was held](rules-held-noop-bids-let-late-proof-win.md)
- [Two empty slots made a split block a no-op, although every builder held its payload](rules-held-payload-noop-after-two-empty-slots.md)
- [Memory still grew in a stall of the votes if late votes were lost](rules-late-votes-lost-memory-still-grows.md)
- [Memory and CPU time grew while blocks were certified and their votes were lost](rules-lost-votes-exhaust-memory.md)
- [A needless download kept a validator from the next snapshot](rules-needless-download-blocks-snapshot.md)
- [The fallback to `noop` dropped timely proofs](rules-noop-fallback-drops-timely-proof.md)
- [A recovering builder waited for builders that were down](rules-recovery-waits-for-down-builders.md)
- [A restart of all nodes dropped the last timely proof under the rules without evidence](rules-restart-drops-timely-proof.md)
- [Rolling restarts left a stall of the votes unbounded](rules-rolling-restarts-unbound-vote-stall.md)
- [Blocks on the head's sibling forbade every late vote](rules-sibling-blocks-forbid-late-votes.md)
- [`/v1/slots` returned a short page before a corrupt record](short-page-before-chain-hole.md)
- [The heartbeat of a slow candidate emptied another proposer's slot](slow-candidate-blocks-takeover.md)
- [A slow relay's late messages redirected its group's observations to it](slow-relay-becomes-default-relay.md)
- [A slow relay kept the `timely` observations from the proposer](slow-relay-delays-observations.md)
- [A lying third and a slow validator vetoed the block of a sole builder](sole-builder-vetoed.md)
- [Under `whole` gossip, a block waited behind a payload of the slot before last](stale-payload-delays-block.md)
- [A stalled download kept a validator from later snapshots](stalled-download-blocks-snapshots.md)
- [Paused proposers under `skip-absent` make a virtual run 30 times slower](t4core-skip-absent-pause-slows-virtual-run.md)
- [`no-forward` on the fastest fifth makes honest blocks with very large proofs no-ops (partly open)](tcore-no-forward-large-proofs.md)
- [`thirds --seed 4` resumes finality after 7 slots](thirds-seed-4.md)
- [An honest block became a no-op while its `timely` observations were outstanding](timely-observations-miss-proposal.md)
- [A proposer that got the parent block late never asked for its large proof](tlogs-no-forward-empties-honest-slot.md)
- [A validator that was down across a `resume` stood in for missing votes](unreleased-down-validator-stays-unobserved.md)
- [The checker took an unflushed record for a rollback](unreleased-earlier-record-after-vote.md)
- [A certificate that one validator held cost the next slot](unreleased-head-certificate.md)
- [No evidence formed beside a lying third and a slow validator](unreleased-no-evidence-forms.md)
- [A proposer waited for a bid that could not come, and its slot was empty](useless-wait-empties-slots.md)
- [The chain halted under `view-merge` after the builders had evicted the head's payload](view-merge-evicted-payload-halt.md)
- [Three ways in which the weaker rules lost an honest block](weaker-rules-lose-honest-blocks.md)
