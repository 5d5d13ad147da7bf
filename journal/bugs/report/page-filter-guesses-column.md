# A filter guessed its column, and pages misdescribed forks and links

**Found by.** An independent test of the report in Chromium, by a model.

| Fault | Cause | Fix |
|---|---|---|
| `proof>200` and `slot>2` compared an unexpected column. | The first title that contained the name won, also by its unit. | An ambiguous name is refused with its candidates, and a note names the column of each comparison. |
| `exit status=1` and `violated` matched no row. | Only whole titles could have spaces, and the cell says "violates". | The words before an operator form one name. A run's status is a keyword of its cell. |
| `rule!=view-merge` was invalid if no row had that rule. | A text operand had to be a cell. | Text columns accept any operand of `=` and `!=`, with a note if no row has it. |
| A cleared filter returned after a reload. | The history entry was written only at a click on a link. | Each change updates it. |
| A fork's page and plots looked like its source's. | The header did not show the periods of the scenario. | It names each slot from which the settings changed. A fork without changes equals its source, and shows none. |
| With `--keep summary`, the caption promised reports. | It was constant. | It says what the links open. |

**Cost.** A filter with an ambiguous name, which was accepted, needs a longer one.

**Test.** `crates/study/report/browser/decisive-facts.test.mjs` has a test for each row. All failed without the fixes.
