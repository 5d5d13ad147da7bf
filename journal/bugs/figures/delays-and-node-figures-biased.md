# Delays and the figures of `nodes.csv` differed from values derived from traces

**Found by.** Independent tests, by models.

| Symptom | Cause | Fix |
|---|---|---|
| With a `clock_skew` of 10%, the median `proof_delay_ms` was 127.1 instead of 13.5, and the delay bound was falsely exceeded. | The release was in true time, and the arrival on the receiver's clock. | The recording keeps the true times of the first arrival and of the last 1%. A second histogram would have doubled its arrivals. |
| `vote_delay_ms` was up to a bin too low. | The Q-th vote was rounded up. | The recording keeps its exact time. |
| A pause of three slots gave a `payload_delay_ms` of 272, and one of one slot 1,196. | A paused validator counted only if it reported the arrival later. | It ranks last, like one that is cut off. |
| Mean arrival times were 2.5 to 16 ms too high with 12 s slots. | They averaged the upper edges of bins. | They average the times. |
| An equivocator had 99 prevotes for 68 blocks. | Its wrapper and its honest node both report a statement. | Each statement counts once. |
| The payload histogram had 1,056 arrivals, and the rows 960. | It included the other block of an equivocator. | Those arrivals are removed when the row selects its block. |
| A live run counted one prevote more than a virtual one. | Its nodes ran into the next slot before they stopped. A clock that is ahead can also prevote for that slot early. | Counts end with the extra slots. |
| polars read `profit` as text. | It infers types from 100 rows, in which the validators' cells were empty. | Those cells are 0. A Parquet copy would have left the CSV file misread. |

**Tests.** `figures.rs` of the virtual engine, `node_table.rs` of the run directory, and `vote_delay_starts_at_the_unrounded_time_of_the_quorum`.
Two scripted tests of rows now set `clock_skew` to 0, because their scripts never applied the default skew.
