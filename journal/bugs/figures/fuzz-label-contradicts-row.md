# A reason or a stall's cause contradicted the rows

**Found by.** An independent test with new fuzz seeds, by a model.

| Seeds | Symptom and cause | Fix | Case |
|---|---|---|---|
| 8005799, 9075775, 9090254 | `payload-late` had early arrival times. The clocks stepped back between the views and the payload. The correction to true time only knew the views of earlier slots' frames. | It uses the views of the same frame too. | `payload-after-view-in-one-slot` |
| 9093902, 9054409 | `payload-late`, although the payload was on time on every clock. One validator had dropped it again, or all had frozen their views on clocks that were ahead. | The reason also counts the payloads that validators reported on time apart from their views. | `payload-dropped-on-slow-clock` |
| 9000883, 9002410 | A stall was `no-block`, because its blocks were reported after their slots had ended. | The cause is revised once the block is known. | `stall-cause-of-late-blocks` |
| 9097640 | A stall was `proposers-down`. Its rows were final before the chain had decided who the proposers were. | The cause is revised before each row becomes final. | `stall-cause-of-final-rows` |

The last two fixes are from the [unreleased work](../../decisions/unreleased-fixes.md). Seed 7001935 passed with that work's fixes, and was not traced. No condition of `consistency.rs` changed.

**Where else.** Views that were frozen on clocks that were ahead, before a timely payload, have [their own reason](early-views-called-eviction.md).

**Tests.** The four cases fail on 0.4.0. The script passes.

**Cost.** None.
