# A late report of a host hid a short stop

**Found by.** A model, which read the code of [the fix for short stops](verdicts-wall-short-stop-unmarked.md).

**Symptom.** Under `--clock wall`, a stop marked nothing if a slow disk delayed its report until its slot was checked.

**Cause.** The check of a slot took only that slot's stops from the latest report, however old that report was.

**Fix.** The check keeps the time that each host's reports had reached, and takes the stops from there on. They keep their times, so they mark their own slots.
We rejected a wait for the report, because a hung disk of one host would then stop the check.

**Where else.** Several hosts had the same gap, and share the fix. A row is final three slots after its save, so an even later report [needed a bounded wait after all](wall-very-late-report-hides-stop.md).

**Tests.** `stop_is_recorded_if_its_report_follows_the_check_of_its_slot` fails without the fix. `cursor_repeats_only_the_times_that_a_late_report_adds` covers old and unreadable reports.

**Cost.** The marks of such a stop last until its report.
