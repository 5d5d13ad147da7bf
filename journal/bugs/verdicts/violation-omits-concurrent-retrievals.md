# A violation did not say that several payloads together exceeded the downlink

**Found by.** A review of [the failed retrievals on slow downlinks](../gossip-and-links/fuzz-retrieval-on-slow-downlink.md), by a model.

**Symptom.** If each payload fitted the link alone, the violation said only that links were overloaded, even where no protocol could have returned them all.

**Cause.** The recording had the times of failed retrievals only.

**Fix.** It now has those of each success that took over half a slot. For a failure, the recorder looks for an interval in which this retrieval and successful ones must all begin and end, and lack more bytes
than the downlink carries. The violation then gives both sizes, and remains a violation. Other failures do not count, or one impossible payload would seem to explain every later failure.

**Limits.** The message counts only payload bytes and the run's own requests, so it is absent if a failure is within the overhead of the link's capacity, or is due to another client. Like the message for a
single payload, it assumes that the node had only its own shard at the request. It says nothing about a holder's uplink.

**Cost.** The recording has two more kinds of entry. No row changes.

**Tests.** `violation_says_that_the_downlink_could_not_carry_the_payloads_together` needs text that the earlier program cannot print, and we did not run it without the fix. The tests in `downlink_excess.rs` have the boundary.
