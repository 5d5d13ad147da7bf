# Bugs: downloads and api

- [Subscribers that replayed events delayed downloads](api-event-replay-delays-downloads.md)
- [A download waited in the retrieval queue without a limit](api-retrieval-queue-exceeds-eight-slots.md)
- [A spilled buffer outlived its copy permit](api-spilled-buffer-outlives-permit.md)
- [Subscribers and downloads on one node made its retrievals time out](api-subscribers-delay-retrieval-wakeups.md)
- [Abandoned requests made other requests fail](clients-abandoned-downloads.md)
- [A download that followed an abandoned one failed on several hosts](clients-cancellation-follows-next-download.md)
- [Concurrent downloads can fail under packet loss](clients-downloads-fail-under-packet-loss.md)
- [A payload got 410 before the slot that expires it was published](clients-early-expiry.md)
- [A restarting node answered `/v1/generations` with an empty list](clients-empty-generations.md)
- [`follow_records.py` rejected the records of runs with stakes or totals](clients-example-follower.md)
- [`follow_records.py` exited on a healthy run with long slots](clients-example-long-slots.md)
- [`follow_records.py` reported a halt after its own output had blocked](clients-follower-exits-after-blocked-output.md)
- [`follow_records.py` exited after it had been suspended](clients-follower-exits-after-suspension.md)
- [A client that half-closes got no payload](clients-half-close-gets-no-payload.md)
- [`run_time_ms` was null in the middle of a run](clients-null-run-time.md)
- [Parallel downloads made payloads unavailable](clients-parallel-downloads.md)
- [A pause during a client's request hung the run](clients-pause-during-request-hangs-run.md)
- [Readers of long ranges delayed downloads](clients-range-readers-starve-downloads.md)
- [An unread range held 480 KiB](clients-range-response-memory.md)
- [Parallel downloads failed on a node with a slow downlink](clients-slow-downlink-parallel-downloads.md)
- [A stalled download of 200 to 300 kB was reset before the documented 10 minutes](clients-stalled-download-reset-early.md)
- [`/v1/status` gave the previous slot when no block arrived](clients-status-stale-slot.md)
- [Subscribers exhausted a builder's descriptors](clients-subscribers-exhaust-descriptors.md)
- [Clock steps made a retrieval expire at once](clock-steps-expire-retrieval.md)
- [Clock steps before genesis failed a validator's retrievals](core-clock-steps-fail-retrievals.md)
- [Requests for withheld payloads starved the retrieval of proven ones](core-urgent-requests-starve-retrievals.md)
- [A download waited as long as the run's clock, and timed out just after a recovery](download-waits-with-the-clock.md)
- [A client that read 4 kB a second was disconnected](field-slow-reader-is-reset.md)
- [`follow_records.py` could wait on another run without end](follower-waits-on-another-run.md)
- [Builders' requests made a client's retrieval fail](fuzz-failed-retrieval.md)
- [A half-close after `HEAD /v1/events` dropped the later responses](half-close-after-head-of-events.md)
- [Abandoned requests made a healthy node refuse retrievals](history-abandoned-requests-fail-retrievals.md)
- [A retrieval gave up after 0.7 slots](known-rebuild-gives-up-early.md)
- [Readers of certificates slow downloads, and do not starve them](lead-certificate-readers-starve-downloads.md)
- [One slow validator fails a retrieval without any fault](one-slow-validator-fails-retrieval.md)
- [Samples on overloaded uplinks made retrievals fail](samples-starve-retrieval.md)
- [Downloads timed out after an outage had ended](t4clients-download-backoff-outlasts-outage.md)
- [A download from a lost host never timed out](t4clients-download-from-lost-host-never-times-out.md)
- [On the wall clock, a cut-off node called valid records another history](t4clients-wall-cut-off-node-lists-old-generations.md)
- [On the wall clock, a host with a stalled disk listed old generations](tapi-wall-stalled-disk-lists-old-generations.md)
- [Downloads timed out while a third of 1,000 validators were silent](tclient3-silent-third-times-out-downloads.md)
- [The reported time decreased at the start of a replay](time-decreases-at-a-replay.md)
- [A builder that waited for its prover lost a client's notification](unreleased-lost-client-notification.md)
- [On the wall clock, an intact record seemed to be of another history](wall-clock-generation-looks-like-another-history.md)
