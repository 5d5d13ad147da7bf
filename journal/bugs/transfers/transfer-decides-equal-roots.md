# A client's transfer changed rows

**Found by.** A suspicion from reading the code: builders find states by their roots. An independent test by a model found it too.

**Symptom.** A run with transfers had another `model_digest` than the same run without them.

**Cause.** Generated transfers depended only on the pre-state. The payload of a no-op and the next one therefore gave the same state if they had the
same size. The builder of the no-op had executed the first, and did not need the second. A client's transfer between the two made the states differ, and
that builder then fetched the second payload.

**Wrong guess.** I expected random faults to show it, but 33 runs with no-ops under loss, pauses, crashes and partitions had equal digests. It needs the
builder of a no-op to miss exactly the next payload. With that schedule, 5 of 6 runs differed.

| Option | Assessment |
|---|---|
| Put the slot into the state | It changes the execution of stored payloads, whose roots are proven. |
| Find states by the payload that gave them | Blocks, proofs and snapshots name only roots, so each lookup would walk the chain. |
| **The last generated transfer depends on the slot and the builder** | Only generation changes. Two roots are equal only if their payloads are, with or without clients. |

**Cost.** A payload under 212 bytes holds no client's transfer. In runs with a constant payload size, the builder of a no-op now needs the next payload as every other builder does.

**Test.** `transfers_change_no_model_column_if_a_builder_misses_the_payload_after_its_noop`. Its two runs differed before the fix.
