# `follow_records.py` could wait on another run without end

**Found by.** A model that read the code during an independent test.

**Symptom.** The client compared the chain only with the genesis. If another run then took the address, its records failed the
verification, so none was printed. However, its keep-alive comments reset the timeout while it had not reached the client's slot.

**Fix.** Every response must have the chain's `Slotsim-Chain-Id`, if it has that header. Without an id in `endpoints.json`, the first
genesis sets it.

**Test.** `test_exits_if_another_run_has_taken_the_address_after_the_genesis` failed without the fix. It uses a mock of the nodes.
