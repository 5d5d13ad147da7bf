# Requests for withheld payloads starved the retrieval of proven ones

**Found by.** An independent test of the core, by a model.

**Symptom.** Under `sampling`, with withheld payloads and a delay of 200 ms, 31 of 59 retrievals failed. No node was down, and no link was overloaded.

**Cause.** A client's retrieval asks a validator only while no other request to it is pending. Urgent requests bypassed that window but counted in it, and those for a withheld payload get no answer.
With several unsaved blocks, no window was ever empty.

**Fix.** An urgent request takes no room in a window, whichever collection waits for it. A retrieval that is still overdue also [requests parts](../gossip-and-links/fuzz-retrieval-on-slow-downlink.md),
which pass no peer's window.

**Cost.** A validator can have one more request of a node at a time.

**Tests.** `unanswered_urgent_requests_leave_the_windows_to_other_collections` tests the scheduler, and `requests_for_withheld_payloads_starve_no_retrieval` runs the case. Both failed without the fix.
