# The pool treated a second transfer with the same nonce as blocked

**Found by.** An independent test of the clients, by a model. Only the title survives, so the case below comes from the code.

**Symptom.** Two transfers have the same sender and nonce, and both are executable by the manual's definition. A builder dropped one of them after 2,000 slots
although the nonce was unused. With 10,000 blocked transfers in the pool, it refused the second with 503.

**Cause.** The pool marked only one transfer of each nonce as executable.

**Fix.** It marks every transfer that the balance after the lower nonces covers. On a live builder with 10,000 blocked transfers, the second transfer now gets 202.

**Tests.** `every_affordable_transfer_of_one_nonce_is_executable` covers admission and expiry. `transfers_of_one_nonce_count_against_the_limit_of_executable_transfers` covers the bound.

**Cost.** 8 bytes for each pending transfer. Transfers with one nonce all count against the limit on executable transfers.
