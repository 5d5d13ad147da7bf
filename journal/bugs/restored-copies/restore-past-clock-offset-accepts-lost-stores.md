# A past `clock-offset` of one validator made `resume` accept absent stores and old copies

**Found by.** An independent test of backup and restore, by a model.

**Symptom.** One validator was 60 s ahead in slot 2, and three others lost their disks in turn. `resume` then accepted the run without any store, and the nodes
served proven slots as `empty`. The same offset made it accept old copies of two hosts on the wall clock, and report a false violation of availability.

**Cause.** The [allowance for clocks that were ahead](../resume-and-interruption/results-resume-refuses-clocks-ahead.md) was the highest offset of any validator, and never expired.

**Fix.** `ClockHistory` gives the highest reading of each validator's clock, so an offset stops counting when true time reaches that reading. A disk loss is dated by
the reading that a quorum had reached at that time. A host may have signed up to the quorum's reading, or up to one that both a validator of its own and one of another
host had reached, because that proposer may complete the certificate later. A Byzantine validator gets the highest reading of all.

**Where else.** All three comparisons that used the allowance are covered. A host on the wall clock is still excused up to those readings.

**Tests.** Those of `clock_history.rs`, which do not compile without the fix. The finder's script passes, and so does that of
`restore-wall-old-copy-false-violation` with this offset added, which failed before.

**Cost.** None.

**The excused host.** We later gave validators of two hosts an offset of 60 s in slot 2, and restored one of those hosts to 25 slots before the others. `resume` accepted it, and all five
promises held. That host's validator really could have signed those slots before the copy, so a refusal would also refuse intact runs. The limit stays.
