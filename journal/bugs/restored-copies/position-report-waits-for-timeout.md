# One unanswered request could hide a joined host from `resume`

**Found by.** A model that read the code during an independent test.

**Symptom.** `resume` listens for 2 s for the report of a host that its backup does not know. That host sent one request at a time,
with a timeout of 5 s. If a machine lost its power during a request and returned from a backup within 3 s, no report might arrive.
A unit test showed the gap. It was not shown with a restored run.

**Fix.** After 0.5 s without an answer, the host opens another connection. The earlier request stays open, so a slow link still
delivers its report.

**Cost.** Up to ten connections to a silent host, while a joined host has no coordinator.

**Test.** `unanswered_request_does_not_delay_the_next_connection` failed without the fix.
