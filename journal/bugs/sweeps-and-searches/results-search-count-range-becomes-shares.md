# A range of node counts became a range of shares

**Found by.** An independent test of research results, by a model.

**Symptom.** A search over `random:0..random:15` answered `random:0.8`, which is 48 of 60 validators.

**Cause.** A key counted as fractional if a fraction loaded. After a selector a fraction loads, but as a share. In the other direction,
`random:1.0` was printed as `random:1`.

**Fix.** After a selector, the spelling of the range decides. Integers step by at least 1, decimals keep their decimal point, and a mixture
is refused.

**Tests.** Four cases of `lists_the_values_of_a_range_or_names_the_cause_of_an_error`. The finder's script passes.

**Cost.** None.
