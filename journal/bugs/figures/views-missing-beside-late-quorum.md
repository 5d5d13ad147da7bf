# A proven slot had the reason `views-missing` beside a quorum of views

**Found by.** Fuzz seed 100057844.

**Symptom.** Two of three validators froze `late` views. The slot was `proven` with `views-missing` and a `timely_count` of 0.

**Cause.** The third validator wrote a `timely` view, crashed before it reported it, and signed it after its restart. The validity check knew of that view, and the row did not.

**Fix.** If Q validators reported `late` views of a proven block and none a `timely` one, the restored views count in `timely_count`. The reason is then that of any split.
The fuzzer's check is unchanged.

**Where else.** Other rows still leave a restored view out. It has no arrival times and shows only if observations were requested, and their reasons are true without it.

**Test.** The fuzz regression `views-missing-beside-late-quorum`, which fails without the fix.

**Cost.** None. The protocol and the verdicts are unchanged.
