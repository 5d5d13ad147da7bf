# `slotsim-history` could not pass a run with retention

An independent test of the clients, by a model, found it. The final audit requested expired payloads until a timeout, and the exit status was 3.

**Cause.** The auditor retried every error, and the check required every proven payload. A client could not learn the retention.

**Fix.** `/v1/genesis` gives `custody_retention_slots`. The auditor takes `payload_expired` as final if the node's saved slot confirms it. The check
reports an expiry that the node's later answers contradict.

**Elsewhere.** A second session executed from slot 1, whose payload may have expired. With retention a session now ends by storing its state in
the history, and the next one continues from it. If a payload expires before any session has executed it, validity stays incomplete, but the audit ends.

**Test.** `accepts_an_expired_payload_only_beyond_the_retention`, which fails with the earlier check. With the finder's script the exit status is 0.

**Cost.** The history has format version 2. With retention, each session adds 3 to 6 MB to it.
