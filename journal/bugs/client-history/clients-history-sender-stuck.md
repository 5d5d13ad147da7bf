# A sender of `slotsim-history` repeated a refused transfer for ever

**Found by.** An independent test of the clients, by a model. Only the title survives, so the case below comes from the code.

**Symptom.** A sender submits no further valid transfer for the rest of the recording.

**Cause.** It read a used nonce from a builder that was behind. The other builders refused its transfer with 409, so none held it, and its receipt was a 404.
The sender ignored the answer to the POST, and waited for a receipt with a slot or a 409.

**Fix.** After a 409 to a POST, the sender reads its nonce again.

**Test.** `sender_reads_its_nonce_again_after_a_submission_with_a_used_nonce`, against a scripted server. The case was not reproduced on a live run.

**Cost.** None.
