# The filters of the report's tables

## The problem

One text field took terms such as `lost>0`. Three rounds of fixes had grown its parser to 160 lines, with guessed column names, units and spaces. It still returned
the opposite rows: `Promises != no violation` ended its value at the space, kept every run, and then searched for the text "violation", which only the clean runs have.

## Options

| Option | Result |
|---|---|
| Quotes for values and names | Users would have to learn them, and the unquoted text would still mean something else. |
| A table library | It would replace the sticky key columns, printing and the CSV download, and add to each page's half megabyte. Not tried. |
| A control for each column (chosen) | No name is typed, and no value but a number. |

A varied key, and any text with up to 30 values, has a list. A number has a range, whose ends can be strict, since "above zero" is the most common question. Empty cells
have their own checkbox. Other text has a field for a literal part.

A list of a varied key stores the indices of the values, so it survives the switch to 12 s terms. A range is stored under the column's title, which names the terms, so 500 ms
never silently becomes a limit in other terms.

## What was lost

A limit takes no unit, and columns that only the CSV file has cannot be filtered. The column "Promises" has the values of those that were used.
