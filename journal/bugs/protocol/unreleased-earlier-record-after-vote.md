# The checker took an unflushed record for a rollback

**Found by.** The [unreleased work](../../decisions/unreleased-fixes.md) after 0.4.0, by a model.

**Symptom.** A restarted validator with an intact disk violated order, after a slow disk and clock errors.

**Cause.** V5 lets a validator show the records that its own vote decides before they are flushed. The checker allowed that only for the first record after the vote.
A late certificate of the previous block could come between.

**Fix.** The checker follows the latest record instead. It excuses only the loss of exactly the slots from the voted block's parent to the voted slot.

**Test.** `only_the_record_of_the_voted_block_may_be_lost_after_an_earlier_record`. It also requires that the loss of the earlier record is still a violation. We did not run it without the fix.

**Cost.** None.
