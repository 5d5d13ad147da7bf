# Slots that slow clocks lose name a late message

**Status.** Open. An independent test by a model found it, by comparing `loss_cause` with traces.

**Symptom.** With 6 of 13 clocks 3 s behind, the empty slots have the cause `no-bid` or `block-late`, on 3 of 3 seeds. In one `no-bid` slot, the trace shows three bids at the
proposer 115 ms before the slot. The stall has the right cause, `clocks-behind`. An offset of 100 ms loses no slot.

**Cause.** Those validators report no arrival of a bid or a block that is so far ahead of their clocks, and `find_loss_cause` reads no clock offsets.

**Next step.** Add a cause for clocks. `SlotActivity::slow_clocks` is not enough for it, because it also holds harmless offsets. The cause needs the size of each offset.

**Test.** `slot_that_slow_clocks_lose_names_no_late_message` is expected to fail.
