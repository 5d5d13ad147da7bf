# A repeated submission of a pending transfer was refused

**Found by.** An independent test of the input log, by a model.

**Symptom.** A client submitted a transfer, and then another that spent the balance first. Submitting the first one again gave `409 insufficient_balance`, and it later executed.

**Cause.** `submit_transfer` checked the balance before it looked for the transfer. That was harmless while blocked transfers expired, and became wrong when the input log made them durable.

**Fix.** A transfer is refused for its balance only after the lookup of `GET /v1/transactions/{id}`, with its read barrier, has not found it.

**Test.** `repeated_submission_of_a_pending_transfer_is_accepted_despite_the_balance`, which gets 409 without the fix.
