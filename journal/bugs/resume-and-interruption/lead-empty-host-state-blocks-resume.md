# An empty `state.json` blocked `resume`

**Found by.** An independent test of the known leads, by a model.

**How it showed.** "cannot parse ... EOF while parsing a value", without a remedy.

**Cause.** One reader tolerated an empty report, and four did not.

**Fix.** `HostState::read`, which all of them call, takes an empty file for an absent one. For other damage it says that the file may be deleted.

**Tests.** `empty_report_counts_as_absent_and_a_damaged_one_names_the_remedy` in `host_state.rs`. It failed without the fix.
