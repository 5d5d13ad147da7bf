# Clients' transfers changed the rows of a run in which builders take part in a `fork`

**Found by.** An independent test of the clients, by a model.

**How it showed.** The live run had another `model_digest` and a schedule mismatch.

**Cause.** The transfers were an extra input of the fault layers, and the layer of `fork` starts its twin at whichever input comes first.

**Fix.** `TransfersLogged` passes no layer.

**Not changed.** The twin gets no transfers. We saw no changed row from that, but [a later test did](clients-fork-twin-lacks-transfers.md).

**Tests.** `transfers_change_no_model_column_if_builders_take_part_in_a_fork` in `crates/virtual/tests/input_log.rs`. It failed without the fix.
