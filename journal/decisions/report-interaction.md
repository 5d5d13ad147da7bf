# Legible sweeps, and a view that survives

## The problem

A study with four voting rules and ten deadlines could not be read in the report. All panels shared one row, so ten of them had about
100 pixels each for a title of 200. Series beyond the eighth repeated a colour. A downloaded plot did not say which values were fixed.
The zoom, the slot and the axes were variables, so Back left the page, and every redraw dropped the keyboard focus.

## Layout

| Option | Result |
|---|---|
| Shorten labels with an ellipsis | Rejected without a trial: `view-merge` and `view-merge-unsigned` differ only at the end. |
| Rotate every label | Kept only for categories that do not fit the page when wrapped, as in the test with 24 variants. |
| Measure the text, wrap it, and wrap panels into rows (chosen) | Ten panels of four rules take four rows of three. |

The widest word of a label sets the least width of a panel, and that sets the number of columns. The browser test takes the bounding box of
every text in all six assignments of three keys to roles, and finds no overlap. The cost is height: such a plot is 1,150 pixels tall.

## State

The URL's fragment is the only copy of the view. A control writes it, and the page draws from it, so a click, Back and a pasted link take
one code path. Sorting and filters are not in it, because each keystroke would be a history entry.

A redraw builds new elements. Keeping every control alive would have needed an update function for each card and figure, and a library that
patches the DOM would keep old event handlers with old data. Instead `replaceContent` matches old and new controls by their figure, tag and label,
and copies the focus, the caret, the scroll position and whether details are open. The timeline's two inputs are never replaced, and are
written only when the view changes, so a live update does not overwrite half a range.

## What the first attempt got wrong

- Metric columns in the table of runs were as narrow as their numbers, which made the header nine lines tall.
- With those columns, a keystroke in the filter of 480 runs redrew 17,000 cells and took 2.5 s on a busy machine. A table now starts with 4,000 cells.
- In a PDF the table header was blank on every page after the first, once its titles had become sort buttons.
- Moving to another slot widened a typed range of 7 slots to the least zoom of 10.

## Filters and links in 0.6.0

Click a column's title to sort by it. A row must match every term of the filter, in which case does not matter.

| Term | Matches rows in which |
|---|---|
| `view-merge` | A text cell equals it. If no row has such a cell, a cell only has to contain it. A number needs no thousands separators. |
| `lost>0`, `Lost slots>0`, `exit_status!=0` | That column of the table or of its CSV file compares as given. A part of its name is enough. The value is the text of a cell, a number in the column's unit, or a number with a unit that converts to it, as in `size>750kB`. The table names any other column or value as invalid. |

The address keeps the view, so Back, reloading and links work, as in `report.html#slots=5200-5400&slot=5310`. An invalid parameter
is ignored.

| Parameter | Page | Value |
|---|---|---|
| `terms` | Both | `12s` |
| `slots`, `slot` | Run | The visible range, and the selected slot |
| `x`, `series`, `panels` | Sweep | A varied key; for the last two, empty means none |
| `fixed.KEY` | Sweep | The value of a varied key that has none of those roles |
| `compare` | Sweep | The key whose differences are plotted |

The page is in `crates/study/report/page/`: plain JavaScript on Observable Plot, which
`cargo build` embeds without any other tool. `crates/study/report/browser/run` checks its formatting and tests it in Chromium.
It installs Chromium and Node.js from Debian's packages if they are missing; `CHROMIUM` names another executable,
and `SCREENSHOTS` a directory for a picture of each page.
`.ci/run` calls it, and `cargo test` needs no browser.
