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
