# Footers were read as blocks or regions

**Found by.** An independent test of the results, by a model.

**Symptom.** The rows `95th percentile`, `95%`, `SD` and `Q1`, and `Max` below `M3 Max`, were simulated as blocks. A matrix's `Max` row with a `Max` column became a region.

**Cause.** A footer was recognized only if its numbers matched a statistic that the reader computes, of the rows that it guessed. A leading digit counted as a row number,
a data label such as `M3 Max` split the compared rows, and regions were checked only against the labels that are skipped.

**Fix.** A label that is only a statistic's name (`labels.rs`) is refused whatever its numbers, in a workload, a matrix and a list of pairs. Series, scales and repeated
categories remain data. The last ten rows are also compared with all rows above them, which finds a sum or mean under a label of any language. No row is dropped.

**Tests.** `footer_with_the_name_of_a_statistic_is_refused_whatever_its_numbers`, `footer_with_a_statistic_of_all_rows_is_refused_below_any_labels`,
`region_with_the_name_of_a_statistic_is_refused_unless_regions_are_listed` and `footer_with_outdated_numbers_is_no_block` fail without the fix.
`series_and_categories_with_the_name_of_a_statistic_are_data` guards real rows.

**Cost.** `small`, `medium`, `max` is now refused, because it differs from an outdated footer in nothing. A region named `SD` needs `network.regions`. Both errors name the line and the remedy.

**Open.** A footer with an unknown label, whose numbers are outdated or are no sum or mean, is a block, and such a row with its column is a region. Comparing the last rows
with the minimum, maximum and median too would refuse data rows that repeat a value. `footer_with_an_unknown_label_and_outdated_numbers_is_no_block` is expected to fail.

**Regression.** An independent test, by a model, found that this fix refused a category of 100 rows named `std`, `p5` or `media`. A label that is too frequent
for a subtotal is data again, which `frequent_category_with_the_name_of_a_statistic_is_data` shows.
