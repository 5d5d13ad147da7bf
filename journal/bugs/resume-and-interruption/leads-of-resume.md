# Three leads about `resume` that needed no change

Independent tests and reviews by models raised these. We settled them by reading the code and its tests.

| Lead | Finding |
|---|---|
| One absent or corrupt `secrets.json` blocks `resume`. | On one machine that file has the only copy of the node's keys, and the chain id depends on its public key, so the node can never start again. `resume` names the file and changes nothing, as the manual says. On several hosts, `unpack_bundle` writes the file again from `bundle.json`. |
| `check` and `report` refuse the evidence of a 0.2.0 run after an early power loss, until `resume` has run. | The file holds [only zeros](restore-unwritten-evidence.md), so there is nothing to check or show, and `check` must change no file. Neither gives a verdict. |
| No test shows that `resume` itself counts an erased store as lost. | `data_directory_that_the_operator_erases_counts_as_a_lost_disk` erases a store between an interrupt and `resume`, and writes no entry. Its promises hold only if the loss is counted. `resume` refuses a quorum of erased stores, so only that test needs written entries. |
