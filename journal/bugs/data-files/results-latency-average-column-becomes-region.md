# An `Average` column became a region

**Found by.** An independent test of research results, by a model.

**Symptom.** A quarter of the nodes were in the region `Average`.

**Cause.** Every column of numbers was a region, also without a row of its name.

**Fix.** Aggregate columns are skipped, as are pairs with an aggregate as source or destination. Any other column without a row could be a
region or a count of samples, so it is refused unless `network.regions` decides.

**Tests.** `comments_aggregates_and_a_triangle_of_zeros_do_not_change_the_network` and `failed_ping_and_column_without_a_row_are_refused`.
The finder's script passes.

**Cost.** A triangle that omits its last row needs that row's name.
