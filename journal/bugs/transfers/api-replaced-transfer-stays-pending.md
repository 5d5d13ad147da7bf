# A replaced transfer stayed pending

An independent test of the API, by a model, saw `pending` after the builder had shown the slot that used the transfer's nonce.

The pool learns of a state before the API shows it. A POST in between was checked against the earlier state, and the transfer stayed in the pool
until the next update. The pool now keeps a reference to its latest state, and records such a transfer as removed at once. Its status is `pending` only
while the API shows the earlier state.

`transfer_submitted_during_a_state_update_is_replaced_once_that_state_is_visible` got `pending` instead of `nonce_used` without the fix.
