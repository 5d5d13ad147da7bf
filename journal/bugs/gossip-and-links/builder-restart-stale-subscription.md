# A restarted builder's payloads stayed late until the subscriptions were renewed

**Found by.** An independent test of the core, by a model.

**Symptom.** With 12 of 40 validators down and 100 ms added to each hop, a restarted builder's next three blocks were no-ops instead of one.

**Cause.** [An earlier fix](withheld-payload-ends-subscriptions.md) kept a subscription to the publisher through a slot without its chunks. A builder that had lost its subscribers got none again for up to 8 slots.

**Fix.** In such a slot the node subscribes to that builder again.

**Test.** `subscriptions_return_to_a_restarted_builder_after_one_payload` has the finder's scenario, which failed before the fix.

**Cost.** One message for each such stripe and slot. The first payload after the restart still needs a repair, and becomes a no-op in this scenario. On 0.4.0 it was late too, but proven with 14 timely views.
