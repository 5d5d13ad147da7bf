# Filters matched no row although the CSV file had some

**Found by.** An independent test by a model.

**Cause.** A term that the filter did not understand was searched as text, and so matched nothing without a message. That covered titles with a space, columns
that only the CSV file has, and `!=`. Cells were compared with their thousands separators.

**Fix.** A term with an operator is a comparison or an error. `filters.test.mjs` also covers the lesser faults of that test: the hidden points and the CPU
heading in 12 s terms, the blank slots of "Arrival by slot", Back from a run, long hashes and phone widths.
