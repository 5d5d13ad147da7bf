# `slotsim-history` sent requests to another run

An independent test of the clients, by a model, saw it once. After its run had ended, `record` sent requests and transfers for four minutes to another
run that had taken the ports, and reported five violations.

**Cause.** It read the chain id only at its start.

**Fix.** Every response of a node has the header `Slotsim-Chain-Id`. The recorder discards a response with another value, sends nothing more to
that address, and stops once its own nodes have been silent for 2 s. It does not stop at once, because a resumed run may have lost only one port.
Each POST follows a GET that checks the chain. Reading `/v1/genesis` again was the alternative, but it has 450 kB at 1,000 validators.

**Elsewhere.** `record` refuses to append to the history of another chain. Before, it made that file unreadable for `check`.

**Test.** `address_of_another_chain_gets_no_transfer_and_no_further_request`, which was not run without the fix. When the endpoints of a killed run were replaced by
those of another, `record` exited with 3 after 2.1 s, and the other run executed no transfer.

**Cost.** 84 bytes in each response, and one more request for each of the recorder's transfers.
