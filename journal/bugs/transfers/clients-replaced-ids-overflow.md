# A replaced transfer got 404 after 65,536 further replacements

**Found by.** An independent test of the clients, by a model.

**Symptom.** After 76,800 submissions, of which at most 4,800 executed, an earlier 409 became a 404.

**Cause.** The pool keeps the last 65,536 replaced ids, and any number of transfers can share a nonce.

**Fix.** The bound stays, and an evicted id is [found in the input log](clients-replaced-transfer-404.md).

**Test.** `transfer_stays_replaced_whatever_the_number_of_later_replacements` failed without the fix. The finder's script passes.

**Cost.** That of the search.
