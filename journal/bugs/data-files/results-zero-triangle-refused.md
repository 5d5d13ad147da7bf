# A triangle of zeros was refused

**Found by.** An independent test of research results, by a model.

**Symptom.** A latency file with a triangle of zeros loaded only if its regions were in alphabetical order.

**Cause.** The matrix was permuted to the order of the regions before the triangle was looked for.

**Fix.** The triangle is recognised in any order: each region then has a different number of measured times, all to regions with fewer.

**Tests.** `comments_aggregates_and_a_triangle_of_zeros_do_not_change_the_network`. The finder's script passes.

**Cost.** None.
