# A withheld payload without transfers halted the chain

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** Under `view-merge-unsigned` on the live engine, a withheld payload of under 108 bytes stopped finality for ever.

**Cause.** A builder took its possession of the post-state as possession of the payload. Such a payload leaves the state unchanged, so every builder bid only `proven`.

**Fix.** Every `proven` bid needs the payload. See also [the fallback to `noop`](core-withheld-payload-permanent-halt.md).

**Where else.** The branch for `timely` evidence had the same omission, and has the same fix.

**Test.** `withheld_empty_payload_costs_no_later_slot`, with real execution. The mutant `a1-payload` fails it. The script passes.

**Cost.** A builder that has a post-state only from a snapshot fetches the payload before it bids `proven`.
