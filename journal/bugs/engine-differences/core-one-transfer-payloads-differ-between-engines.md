# The engines differed for payloads of 108 to 211 bytes

**Found by.** An independent test of the core, by a model.

**How it showed.** The two bids of a builder had one real payload and two modelled ones, so `bytes` and `messages` differed.

**Cause.** The only transfer of such a payload depended on the state only through one account's nonce.

**Fix.** The last transfer is drawn from the state root too. Making the modelled commitment independent of the state would have been wrong whenever that nonce differs. All block ids and state roots of the real backend change; no model column does.

**Tests.** `payload_depends_on_the_state_exactly_if_a_transfer_fits` in `conformance.rs`. It failed at 108 bytes without the fix.
