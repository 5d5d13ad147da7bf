# One transfer made replays differ under a `fork` fault

**Found by.** An independent test of the clients, by a model.

**How it showed.** After a killed node the replay differed, and the run was disturbed.

**Cause.** After a checkpoint is loaded, the feed delivers every transfer again. Those inputs started the twin earlier than in the first execution.

**Fix.** [`TransfersLogged` passes no layer](clients-transfers-change-fork-rows.md).

**Tests.** `transfers_change_no_model_column_if_builders_take_part_in_a_fork` in `crates/virtual/tests/input_log.rs`. It failed without the fix.
