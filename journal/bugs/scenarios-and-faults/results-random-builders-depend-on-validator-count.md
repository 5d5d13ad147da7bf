# Random builders depended on the validator count

**Found by.** An independent test of research results, by a model.

**Symptom.** A sweep over `validators.count` showed a significant difference of 32 points, because `builders = "random:25%"` selected other
builders.

**Cause.** Nodes were ranked by a draw from their node id, and a builder's id is its index plus the validator count.

**Fix.** A builder's draw uses its index, for every `random:` selector. Stored runs must resume with the builders that they had, so this is
scenario format version 4. A builder's clock skew still follows its node id: it is at most 2 ms by default, and belongs to the network,
which differs between validator counts anyway.

**Tests.** `draws_of_builders_do_not_depend_on_the_validator_count_from_format_version_4_on`. The finder's script passes.

**Cost.** A scenario without `format_version` selects other random builders than in 0.4.0.
