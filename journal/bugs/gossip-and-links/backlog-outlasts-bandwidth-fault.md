# The backlog of a slow link outlasts its fault

**Open.** All five promises hold. The loss is one of progress.

**Found by.** Fuzz seed 72000153, one of 2,700 that ran after [the fix of retries](fuzz-retrieval-on-slow-downlink.md). Version 0.6.0 fails it too.

**Symptom.** Ten of 12 validators have 200 kbit/s until slot 21, and the payloads of slots 19 to 21 have 2 MB. The honest block of slot 30 is a no-op with `payload-late`.

**Cause.** A traced validator still received 870 kB of the chunks of slot 19 in every slot up to 31, which is three connections at the fault's rate.
The link model fixes a message's arrival when it is written, so a connection's backlog keeps that rate after the fault, and later chunks wait behind it.
Each backlog is about the two copies that a peer serves. They were probably requested before the node had measured its link, which takes six messages, or 1.3 slots here.

**Not tried.** A limit on one connection's outstanding bytes that needs no measurement would halve the backlog, but could withhold a request to the sole holder of a late payload on a fast network.
The link model could instead bound a socket's buffer, as TCP does, which would change the rows of every overloaded run.

**Test.** `blocks_are_proven_soon_after_large_payloads_on_slow_links` has the shrunk case, and is expected to fail.
