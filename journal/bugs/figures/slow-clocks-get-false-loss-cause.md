# Slots that slow clocks lose name a late message

**Status.** Fixed. An independent test by a model found it, by comparing `loss_cause` with traces.

**Symptom.** With 6 of 13 clocks 3 s behind, the empty slots have the cause `no-bid` or `block-late`, on 3 of 3 seeds. In one `no-bid` slot, the trace shows three bids at the
proposer 115 ms before the slot. The stall has the right cause, `clocks-behind`. An offset of 100 ms loses no slot.

**Cause.** Those validators report no arrival of a bid or a block that is so far ahead of their clocks, and `find_loss_cause` reads no clock offsets.

**Scope.** A grid of 40 offsets showed that the bug was wider. Clocks that are 400 ms ahead gave `block-late`, and 3 s ahead gave `bids-refused`. Offsets of builders gave `no-bid`,
as did equal offsets on every node, because a step forward skips slots.

**Fix.** The recording has each change of an offset, and the cause `clocks-differ` replaces those three. It applies if the proposer's clock showed the slot too early or too late
for every builder or for a quorum, or if a step skipped the slot.

**Option not built.** The offsets during the slot's own batch are not enough. With every clock 3 s behind, slots 15 and 16 are lost to the step at the end of slot 16.

**Limit.** An offset just below the prevote deadline loses a slot only together with the network's delay. That slot keeps the cause `block-late`.

**Tests.** `slot_that_slow_clocks_lose_names_no_late_message`, `slots_that_only_clock_offsets_lose_name_the_clocks` and `harmless_clock_offset_is_not_the_cause_of_a_lost_slot`.
