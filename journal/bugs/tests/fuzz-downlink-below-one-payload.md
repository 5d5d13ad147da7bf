# Retries fill a downlink that carries about one payload a slot

**Fixed** [later](../gossip-and-links/fuzz-retrieval-on-slow-downlink.md). Seed 7501, one of the seeds 5000 to 7999, violated availability. Its minimal case has one fault: `bandwidth` limits three downlinks to 200 kbit/s for 35 slots.
`retrieval_succeeds_under_the_lowest_drawn_bandwidth` in `crates/verify/fuzz/tests/fuzz.rs` was expected to fail.

**Wrong guess.** We first blamed the case, because 200 kB take 8 s on that link and a retrieval has 8 slots of 600 ms. That mixed real-world time with protocol time.
The speedup is 20, so the link carries 300 kB a slot, and 2.4 MB during a retrieval.

**Cause.** The verdict is right: no node is down, and a client gets no payload. The nodes are wrong, as their traces show.

- Its peers push 266 kB a slot without a request, which leaves a tenth of the link.
- Each payload is late, so the node requests its chunks and shards again. It is sent up to 9 MB a slot.
- It backs off only when duplicates show the backlog. Few duplicates get through, and one chunk takes longer than the gap that ends a busy period.
- The responses wait in the senders' connections. With the changes below, chunks still filled the link after the node had stopped asking, up to 12 slots late.

**What we tried.** Each cell counts the runs of the minimal case that violate availability, under the seeds 1 to 20. Each row includes the changes above it.

| Change | `segmented`, 200 kbit/s | 400 kbit/s | `announced`, 200 kbit/s | `whole`, 200 kbit/s | `whole`, with 70 kB payloads |
|---|---|---|---|---|---|
| None | 20 | 1 | 20 | 18 | 10 |
| Builders also suspend their requests for a client's retrieval. | 20 | 1 | 20 | 18 | 10 |
| A node backs off if such a retrieval is three slots old, and a payload is incomplete although chunks arrive. | 20 | 0 | 18 | 19 | 10 |

Suspending the requests for repair too left violations under all three seeds that we ran. None of the changes was kept, because they change rows and gain almost nothing.

**What a fix needs.** A node must bound the bytes that it has requested and not received, over gossip, rebuilds and repair together. It must also be able to stop the pushes.
That is a redesign of the flow control, and would change the rows of every scenario with a late payload.

No node can pass every draw of the fuzzer. `whole` pushes several copies of each payload by definition, and an overload has payloads of 2 MB, which take this link almost seven slots each.
Those cases need the fault model to say how slow an honest node's link may be. We neither narrowed the draw nor excused the verdict.
