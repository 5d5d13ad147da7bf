# A `clock-offset` counted as a delay

**Found by.** An independent test, by a model.

**Symptom.** With one clock 400 ms ahead, every slot exceeded the delay bound. A clock that was 400 ms behind hid a real delay of 400 ms.

**Cause.** A delay began in true time and ended on the receiver's clock.

**Fix.** The recorder stores the arrival times without the injected offset, and the delays use those. The arrival columns stay on the
receiver's clock, because it decides the view. The constant `clock_skew` stays in both. Leaving out the validators with an offset was
rejected, because that hides real delays too.

**Where else.** A `pause` alone also exceeds the bound, and that is no bug: the paused validator does receive the data that late, and its
view can be `late` for that reason. The manual now says so. The delays of votes and evidence were in true time already.

**Tests.** `clock_offset_is_no_delay` and `clock_that_is_behind_hides_no_delay` failed without the fix.

**Cost.** `evidence.bin` has one more entry in a slot with an offset, of 3 kB with 3,000 such clocks. The disk estimates include it.
Stored runs keep their figures.
