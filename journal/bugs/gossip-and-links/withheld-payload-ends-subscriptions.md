# A withheld payload made the next honest block a no-op beside crashed roots

**Found by.** Fuzz seed 100181183.

**Symptom.** Block 13 was a no-op with `payload-late`. Only 15 of 36 running validators had its payload by the deadline.

**Cause.** The roots of two stripes had crashed, and four validators had subscribed to the publisher in their place. The builder of slot 12 gave its payload to a few validators only.
The four got it from those, and replaced their subscriptions with ones to those validators, which had no source in the next slot.
Both stripes of block 13 then needed a repair, whose hops of 996 ms ended after the deadline.

**Fix.** Once a subscription to the publisher has delivered, a slot in which no builder sends a chunk of that stripe does not replace it.
It still ends when the parent returns, and is still replaced if the publisher sends too slowly. One that has never delivered may have been refused, and is replaced as before.

**Test.** The regression case `withheld-payload-ends-subscriptions`, which fails without the fix.

**Cost.** A node whose subscription only some builders have accepted repairs the stripe in the slots of the others.
The first payload after a root's crash still needs the repair that `slow-root-delays-stripe.md` describes.
