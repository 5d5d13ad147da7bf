# `/v1/slots` returned a short page before a corrupt record

**Found by.** An independent test, by a model.

**Symptom.** The answer was 200 with fewer records than were requested and saved, which looks like the end of the chain.

**Cause.** The store reads up to the first hole, and the API refused only an empty result.

**Fix.** A page that ends before both its limit and the saved slot is `503 disk_error`. The event stream already ends with that error at the hole.

**Test.** `range_is_short_only_at_the_saved_slot`. It was not run without the fix.

**Cost.** Until the repair, that node serves the records before the hole only with a lower `limit`.
