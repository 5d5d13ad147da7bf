# Packet loss and a short delay fail retrievals on a slow downlink

**Status.** Open. No fix was tried.

**Found by.** An independent test of retrievals on slow links, by a model.

**Symptom.** There are 13 validators, payloads of 2 MB and `segmented` gossip. In slots 3 to 18, four downlinks have 1,200 kbit/s, with a loss of 10% and a delay of 300 ms.
10 of 12 seeds violate availability, as they do in 0.6.0. The link carries 14.4 MB in 8 slots, and a round trip takes about 0.7 s of a 12 s slot.

At 700 kbit/s, 15 of 16 seeds violate it under `segmented` and `announced`, and 12 of 16 under paced `whole`. With 2% loss, 4 of 12 do at that rate. None does without the loss or without the delay.

**Cause.** This is from the code, and was not traced. A lost request or part occupies the window until its timeout, and the window can be as small as 4 parts (`payloads/overdue.rs`).
A timeout also limits a holder to one request (`is_probing`). The reservation and `progressing_payloads` meanwhile withhold the requests for whole shards.

**Tests.** `payloads_stay_available_on_slow_downlinks_with_packet_loss` is expected to fail. Its control, `payloads_stay_available_on_slow_downlinks_without_packet_loss`, passes.
