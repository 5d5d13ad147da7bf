# A run whose retrievals were mostly refused passed availability

**Found by.** An independent test, by a model.

**Cause.** Each returned payload reset the count of refusals, so one answer near the end hid any number of them.

**Fix.** Availability is also incomplete if the run has at least 16 refusals, and more refusals than answers. Failed connections to running nodes count as refusals.

**Replaced test.** `refusals_are_counted_and_leave_availability_incomplete_only_if_the_answers_end` expected `holds` for 80 refusals between two answers.
It now expects `incomplete`, has the boundary at 40 of 80, and ends in `if_they_are_the_majority_or_the_answers_end`.

A model that had not written the change read the replaced test. It keeps the old inputs, and its expectation is stricter.
