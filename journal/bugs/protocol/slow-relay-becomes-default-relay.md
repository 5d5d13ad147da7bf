# A slow relay's late messages redirected its group's observations to it

**Found by.** The fuzzer, in seed 4005495.

**Symptom.** An honest block became a no-op with the reason `payload-late`, although seven of eight validators were `timely`.

**Cause.** A validator sends an unsolicited observation to the first relay that solicited it in that slot. Any solicitation for another slot reset that choice. The validator outside the delay bound
forwarded a request of slot 40 during slot 41, and later the block of slot 41, and so became the relay of three `timely` observations. Its own observation completed the liars' `late` evidence.
The proposer requested the three again, and they arrived 150 ms after its wait had ended.

**Fix.** A solicitation for an earlier slot does not replace the relay of the current slot, unless its sender has signed the head's certificate.

**Attempt.** Without that exception, the case `timely-evidence-follows-wait-committee` passed too, but seed 4 of `payloads_stay_available_if_every_downlink_is_slow_under_unpaced_whole_gossip` failed.
That test's six seeds are no typical sample: of seeds 1 to 240, 55 violated availability without any of these fixes, and 61 with the attempt. That had [a cause of its own](../gossip-and-links/unpaced-whole-pushes-starve-retrieval.md).

**Tests.** `late_solicitations_do_not_redirect_an_observation` and the case `slow-relay-becomes-default-relay`. Both fail without the fix.

**Replaced tests.** Two of the four cases of [false observers beside a slow validator](../../decisions/limits-and-findings.md) lose no slot with this fix and
[the proposer's longer wait](noop-bid-overtakes-at-late-proposer.md). Two tests of `limits.rs` required those losses. `former_limit_cases_pass_every_check_of_the_fuzzer` has the same cases
and controls, and requires the whole case to pass. The other two still show the limit.

**Cost.** None is known. If the first relay of a slot is itself slow, the [retry can still be too late](timely-observations-miss-proposal.md).
