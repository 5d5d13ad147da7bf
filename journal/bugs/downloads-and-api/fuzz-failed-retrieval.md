# Builders' requests made a client's retrieval fail

Independent runs of new fuzz seeds, by a model, found it. With 40 builders and few validators, seeds 419653 and 9047347 failed a retrieval inside the fault model.

**Cause.** Under a delay, a round trip exceeded `relay_timeout`. Each builder then asked one rebuilder after another, ignored their late
acknowledgements, and got a copy from each. The client's retrieval [gave up](known-rebuild-gives-up-early.md) while those copies filled the uplinks.
Seed 9047347 was not traced separately.

**Fix.** Besides the longer retrieval, a late acknowledgement counts, and the wait for one follows the latest measured round trip. Both come from
the unreleased work after 0.4.0.

**Tests.** `late_acknowledgement_stops_the_requests_to_further_rebuilders` fails under the mutant `late-acknowledgement`. Both seeds pass.
Of 14,000 new seeds one failed: 31104630, a rollback that 0.4.0 has too.

**Cost.** After a slow round trip, a stopped source is skipped after up to the delay bound instead of `relay_timeout`.
