# A power cut just after a deadline left validity incomplete

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** The power failed between the flush of the views and the sync of the event logs. Validity was incomplete, although the validators then signed their restored `timely` views.

**Cause.** The checker accepts such observations, but looked for the saved block only among those with a reported proposal, prevote, certificate or view. The power cut had erased all of those.

**Fix.** It finds a saved block by its id alone, because the chain shows that it was signed.

**Where else.** The row's arrivals use the same lookup.

**Test.** `restored_view_counts_although_every_other_event_of_its_block_was_lost` fails without the fix. Without the observation, validity stays incomplete. The script passed 5 of 5 times.

**Cost.** None.
