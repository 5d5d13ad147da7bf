# A resumed recorder gave other verdicts on availability

**Found by.** Reading, during [an earlier fix](resume-loses-schedule-reader-state.md). Scripted runs then showed it. No live run has.

**Symptom.** `resumed_audits.rs` truncates a recording after each entry, resumes it, and compares it with the uninterrupted run.

| Run | Uninterrupted | Resumed |
|---|---|---|
| A validator repairs its shard while a retrieval fails. | Availability holds. | **Violated:** the node "could reach 4 holders". |
| Seven validators report a lost shard, in two slots. The payload expires before its audit. | Violated | Availability holds. |
| Seven disks are erased, in two slots. The payload expires before its audit. | Violated | Incomplete |
| The recording ends between the batch with seven disk losses and its audit. | Five lost payloads | **All five promises hold.** |
| The recording ends between the last batch and its audit. | All five promises hold. | Incomplete: "the payload was not audited" |

**Cause.** `CustodyAuditor` changed its state in the function that also reads the disks, so `resume` could not apply the recording to it. It started
an empty auditor as soon as one batch followed the checkpoint. The recording also had no repairs, and nothing said whether the last batch was audited.

**Fix.** The auditor takes every entry through `Recorder::apply_entry`, as the checker does. A live run records the repairs of each batch.
A batch with a loss always gets a `Custody` entry, so a `resume` sees that the audit is missing.

| Option for a batch without its audit | Result |
|---|---|
| Drop the batch | Its events may be gone with a lost host, and its findings with them. |
| Audit it before the next batch | The checker does not know yet which disks the interruption has made unreadable, so it could report a false loss. |
| **Audit its losses with the next batch, or at the end of the run** | Chosen. An excess of the fault model can then be reported one slot later. |

**What stays.** A failed retrieval whose audit is cut off is judged by the least favourable holders, which can excuse it but reports no false violation.
`arrivals.csv` omits the slots that were pending, and the cursors of unrepaired validators are read again.

**Wrong guess.** The suspicion named only the repairs. The three missed violations were worse, and came from listing every field.
