# A manual of 33,000 words

## Problem

The manual had 54,800 words, counted with `wc -w` over `README.md`, `ARCHITECTURE.md` and `docs/`. That count includes code blocks and the bars of tables.
The limit was 35,000. The pages described many special cases, internal constants and the same facts in several places.
`results.md` alone had 5,200 words.

## Options

| Option | Result |
|---|---|
| Shorter sentences | Not tried. Many sentences already held several facts and named no subject. |
| Move the internals into doc comments | Not tried. The moved passages have about 20,000 words, which would have buried the code. |
| Fewer facts (chosen) | A page keeps what a user looks up: every command, key, fault, column, endpoint, rule and promise. |

The exact conditions, constants and earlier measurements moved unchanged to the entries of their decisions, under headings that end with "in 0.6.0".
Faults had been described on three pages, and are now on one. The ranges of most scenario keys are left to their error messages.

## What the cut lost at first

A script compared the identifiers of the old pages with the new ones, and the keys of the schema and the rule ids with both. It found that the first draft lacked
about 20 fields of `summary.json`, which were restored. Reading the code showed that a simpler sentence for the reason `payload-late` was false: that reason
also applies when no validator had the payload in time.
