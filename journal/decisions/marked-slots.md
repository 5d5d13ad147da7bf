# Marked slots, and restarts at an earlier time

## Problem

In 0.3.0 a killed validator's slots counted as fault-free, a real partition appeared as `block-late`, and the verdict blamed an
overloaded host. A restart of hosts at an earlier time printed "order holds".

## Which slots are marked

A `resume` after a kill in slot s restarts the nodes in s + 1, and they sign from s + 4.

| Question | Options | Choice |
|---|---|---|
| The first slot | The first unsaved one at the start of the failure's slot, or at its time | At its time. The collector keeps the first report of each record for that. Of the 20 kills of a run below, 6 came after the save of s - 1 and did not mark it. |
| The last slot | The one before the first signature, or the one with it | The one with it. Its block follows a gap, so its timings are not those of an undisturbed run. This leaves no slack below six slots: an empty slot just before a kill adds one. |
| A builder | Its first bid, or its first saved and executed slot after the restart | The latter. No event reports a losing bid. |
| Histograms | Hold all samples until their rows are final, or subtract those of a slot when it is marked | Subtract, which costs an undisturbed run nothing. |
| Totals | Leave marked slots out of rates only, or also out of reasons, traffic and profits | Of all, so that a power cut costs no builder a bid. `outcomes` still adds up to the slot count. |

Two runs of 450 slots with 16 validators were each killed and resumed ten times, with retentions of 40 and 200, on the `fast`
clock. Each resume marked 5 or 6 slots. In a third run, four killed validators marked 4 or 5 slots each, and four builders 3 or 4. All 1,205
unmarked slots had the outcome and the builder of the virtual engine's undisturbed run.

"Only a fault keeps the node from signing" cannot be observed, so it is approximated. Ending the marks whenever any
`crash` is active would hide a killed node behind another node's crash, so the evidence names the crashed nodes. A
partition still counts whichever nodes it separates, but only after the three slots that recovery takes in any case.

## Restarts at an earlier time

The old checker missed the rollback for two reasons. A lost disk excuses a lower saved slot at a start, and the collector moves an
event with an early timestamp into the first open slot. A reader that opens a log at the checker's position also skipped such
entries without a trace.

| Option | Result |
|---|---|
| Compare consecutive timestamps in the collector | Not built. Its state is lost at `resume`, and a node's time may be a window ahead of the clock. |
| Report any start before the checker's position | Not built. On the wall clock, the entries of a host that was cut off arrive late and are right. |
| **Compare a start's slot with what the node had signed and saved** | Chosen. A difference of two slots is exactly what R1 does not cover. |

With the clock of 0.3.0 and three hosts, host 1 was killed, the others 40 s later, and host 2 was erased. The old checker found no
violation of order. This one found six, one for each erased node: "restarted in slot 22 after it had been active in slot 159".

In the case with four hosts both checkers found the double signatures, because the coordinator had gathered the first ones. If
those are lost with a log, the certificates of the chain still name their signers. That covers every prevote in a committed block's
certificate, and the votes of the certificates that the checker read. A signature in neither a log nor a certificate leaves no evidence.

## What a restart marks in 0.6.0

A replayed failure marks no slot, and neither does any failure under `--clock wall`. In a disturbed run, a restart
*marks* the slots of its outage. The outage lasts until the nodes sign again, but at most three slots beyond their start. Unmarked slots after it can differ from an undisturbed run too.

The promises are checked in marked slots as anywhere. Their rows have every column, but counts such as `vote_count` omit events that
were lost in the failure. In `summary.json` they count in `outcomes`, in the
stalls and in `late_proofs_accepted` and `timely_proofs_dropped`. All other totals, rates, percentiles and histograms of slots leave
them out, as do `attacks`, the outcome counts of `nodes.csv` and a sweep's rates.
