# Failed pings lowered a latency

**Found by.** An independent test with triggers from public bug reports, by a model. A test of research results found it too.

**Symptom.** Times of 200, 0, 204 and 0 ms gave 100 ms.

**Cause.** The rule on zeros was applied to the medians only.

**Fix.** A zero among other times of the same two regions is refused with its line, in lists and in matrices.

**Tests.** `failed_ping_and_column_without_a_row_are_refused`. Both finders' scripts pass.

**Cost.** None.
