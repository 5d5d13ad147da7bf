# A fault without a node was named as injected

**Found by.** An independent test of the manual's admitted limits, by a model.

**Symptom.** A `crash` of 10% of seven validators labelled six rows, in which no validator was down.

**Cause.** The share was rounded down without a check, and the label did not look at the nodes.

**Fix.** A fault, group, strategy or link override whose shares all round down to no node is refused. One that still selects a builder is
accepted, so `noop-run` scales down as before. Stored runs have an earlier format version and still open. For them, and for an explicit
`random:0`, the fault labels no row.

**Tests.** `fault_without_a_node_is_refused_or_labels_no_slot`. The finder's script passes.

**Cost.** Such scenarios exit with 2, among them `third-down` with 3 validators.
