# A slow disk froze a builder's accounts

An independent test of the clients, by a model, found it. With flushes of 8 slots, a builder had saved slot 100 but gave the accounts of slot 3, and
called an executed transfer pending.

**Cause.** The saved state advanced only if the pre-state of the durable tip was among the eight recent states. Execution follows the head, so that state
was evicted before its flush ended. The builder had the head's state, and so never replayed.

**Fix.** The executor keeps the pre-state of each committed block until that block is durable. It keeps at most 16. With slower flushes the saved state
advances in steps, and lags by the flush time less 16 slots. Replaying the payloads instead would retrieve each of them a second time.

**Elsewhere.** The stored snapshot and the pool follow the saved state, and the snapshot for validators is looked up in the same states.

**Test.** `saved_state_of_a_builder_follows_its_saved_slot` fails under the mutant `unflushed-states`. The finder's script passes.

**Cost.** Up to 16 states of 1.6 to 2.9 MB on a builder with a slow disk.
