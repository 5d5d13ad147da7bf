# `resume` excused a failed retrieval whose audit was cut off

Found by an independent test of earlier leads, by a model.

**Symptom.** If `evidence.bin` ended between a batch and the audit of its failed retrieval, availability held, and the status was
0.

**Cause.** A failure without an audit was judged with the least favourable holders, and counted as excused if those did not prove
a violation.

**Fix.** The times and the holders of each failure now precede its batch, so `resume` derives the same audit without reading a
disk. A failure that still lacks an audit, as in an older recording, is missing data unless it is a certain violation.

**Test.** `resumed_audits::failed_retrieval_whose_audit_was_interrupted_stays_a_violation` of `slotsim-results` truncates the
recording after each entry. It failed without the fix.

**Cost.** One bitmap of validators for each failed retrieval. `check` of a run before 0.3.0 with a failed retrieval can now be
incomplete.
