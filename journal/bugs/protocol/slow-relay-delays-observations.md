# A slow relay kept the `timely` observations from the proposer

**Found by.** A model's [review of loosened checks](../../decisions/loosened-checks.md), with fuzz seed 745.

**Symptom.** An early honest block became a no-op beside a lying third and one slow validator.

**Cause.** The slow validator was the relay of three of the six honest `timely` observations. Its own `late` one completed the liars' evidence 58 ms after the deadline. The proposer
waited for the outstanding observations (A4) but never requested them, because any evidence ended its retries. It proposed `noop` after 186 ms.

**Fix.** The proposer retries through other relays under the same condition under which it waits.

**Where else.** That also covers a relay that is down or withholds. The fuzzer again draws a delay that includes observations, in half of its cases with a slow validator. The 1,518 cases
with a slow validator among seeds 0 to 39,999 pass, seed 745 included.

**Test.** The case `slow-relay-delays-observations` failed without the fix, until [a later one](slow-relay-becomes-default-relay.md) kept its observations from that relay.
`proposer_with_early_data_requests_timely_observations_again` catches the mutant `a4-observation-retry`.

**Cost.** More requests for observations in slots that have `late` evidence against early data.
