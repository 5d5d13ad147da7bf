# A late audit omitted a payload that was lost at the end of its retention

**Found by.** An independent test of the inputs and audits, by a model.

**How it showed.** A fault destroyed the only proven payload in the last slot of its retention. The coordinator was then lost with its directory, and `resume --bundle`
exited with 0. 0.6.0 exits with 3, because it could not audit that payload at all.

**Cause.** If a payload has expired on the disks before the audit of a disk fault, only the events decide. That branch required `is_retained`, whose margin for disks that
are ahead excludes the oldest payloads. The events need no such margin. Any audit behind the disks had this gap, so `wall` had it too by the code.

**Fix.** A loss that the events prove counts unless the custody had ended before the saved slot of the fault's batch, which is the rule of a timely audit. A loss that is only
possible is missing data while the custody lasts.

**Cost.** Under `wall`, a disk fault that may have destroyed the oldest retained payload now makes availability `incomplete`.

**Test.** `late_audit_reports_a_payload_that_is_lost_in_the_last_slots_of_its_retention` failed without the fix.
