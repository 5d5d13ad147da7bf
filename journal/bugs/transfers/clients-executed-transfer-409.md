# An executed transfer was reported as replaced

An independent test of the clients, by a model, found it. After 32,768 later executions, a builder answered `409 nonce_used`,
"Another transfer has used its nonce", for a transfer that had executed.

**Cause.** The API took a used nonce without a receipt as proof of a replacement, but receipts expire.

**Fix.** [The pool](clients-full-mempool.md) decides when it removes the transfer. It records a replacement only if the state has no receipt for it and
still has every receipt since the last state in which the nonce was unused. That also holds for a builder that catches up from a snapshot.
Otherwise the answer is 404.

**Elsewhere.** A POST of such a transfer still gets `409 nonce_used`, which is true. No builder can know which transfer used the nonce, and the
message and the manual now say so.

**Tests.** `transfer_counts_as_replaced_only_if_its_receipt_cannot_have_expired` and `pool_of_the_builder_decides_admission_and_status_of_a_transfer`, which
do not compile without the fix. The finder's script now gets 404. The fix has no further cost.
