# The fuzzer draws links that cannot carry a retrieval

**Open.** Seed 7501, one of the seeds 5000 to 7999, violated availability. Its minimal case has one fault: `bandwidth` limits three downlinks to 200 kbit/s.

A payload of 200 kB then takes 8 s, and a retrieval has 8 slots of 600 ms. The verdict is the documented one, because overloaded links excuse nothing.
The case still fails at 400 kbit/s, and passes at 800 kbit/s.

The fuzzer assumes that each of its schedules is within the fault model, and this one is not. Commit 95f4fcf drew only limits that carry 16 payloads a slot,
which never overloads a link. That was not ported. A fix needs the fault model to say how slow an honest node's link may be.

`retrieval_succeeds_under_the_lowest_drawn_bandwidth` in `crates/verify/fuzz/tests/fuzz.rs` is expected to fail.
