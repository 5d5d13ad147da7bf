# Leads that nobody has traced

Independent tests by models saw these once, or read them from the code, during the work on 0.5.0. None has a test yet.

## Protocol

- `omit-proof` beside equivocating validators drops timely proofs under the weaker rules. Under `frozen-only`, with 5 of 19 validators equivocating and a `delay` of 62 ms, it drops 3 in 40 slots, and validity is reported to hold.
- Under `committee`, pauses and losses beside an equivocator cost 68 slots in several runs, against 56 on d7211fa. In the run that we repeated, each of two pauses costs one more slot.
- With 4 MB proofs, `whole` gossip, packet loss and exactly Q validators up, most slots are empty, and a check can stay incomplete. Those runs report overloaded links, which is a documented limit.
