# Views that preceded the payload had the reason `payload-evicted`

**Found by.** A model, while it [fixed other reasons](fuzz-label-contradicts-row.md).

**Symptom.** Validators froze their views on clocks that were ahead. The clocks stepped back, and the payload arrived on time. The reason named an eviction that had not occurred.

**Cause.** The checker did not know whether a view without the payload had preceded or followed its arrival.

**Fix.** The recorder counts the validators whose first, timely arrival followed their view in true time. If they are most of the late ones, the reason is the new `views-early`.
No existing reason fits: `payload-late` would contradict the row's arrival times.

**Where else.** Under `sampling`, a view itself reports the arrival, so it cannot precede it. A stored run keeps its reasons.

**Test.** `view_that_precedes_a_timely_payload_is_no_eviction` also has a real eviction. The earlier program gives `payload-evicted` for both sets of faults. 1,500 fuzz seeds passed.

**Cost.** One more reason, and a counter in `evidence.bin` under `clock-offset`.
