# The rules for comments dropped data rows

**Found by.** An independent test of the fixes of research results, by a model.

**Symptom.** The first fix of commented rows silently dropped rows above a repeated header, rows with `#ERROR!` or `####`, everything after
an unclosed quote in a comment, and a region named `MIN`. It also refused a triangle without its diagonal, and still averaged a failed ping
within one region.

**Cause.** Each new rule matched more than it was meant to, and skipping is silent.

**Fix.** A later header is preferred only if no data precedes it. A formula error is recognised by its form, not by a list. A comment cannot
span lines. `Avg`, `Min` and `Max` are no longer aggregates. The first column of a triangle needs no row, and the rule on zeros applies
within a region too.

**Tests.** `no_data_row_is_taken_for_a_comment` and `triangle_without_a_diagonal_and_region_named_min_are_read`. The finder's script passes.

**Cost.** None.
