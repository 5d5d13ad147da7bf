# Blocks that fit the deadline

## Problem

The first study said that a deadline of 75% makes nearly one block in five a no-op. Those builders knew that they could not prove the block, bid almost nothing, and built it anyway.
A real one would build a smaller block, so the cost of a deadline is lost throughput.

## Choices

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| What shrinks? | The payload and the cost, by one factor | Only the cost, which would leave the throughput in bytes unchanged |
| What is a smaller block worth? | The existing formula with its size and cost. A measured value falls in the same ratio. | A proportional value. The most valuable transactions come first, and `size_weight` and `cost_weight` can already express proportionality. |
| Who draws the error? | The slot | Each builder. Two points of a sweep would then differ whenever the winner does. |
| The chance in a bid | The budget is taken as lognormal, and the two sigmas add in squares. | A quadrature over the error, which has steps if the budget is sharp |
| How does the row learn the value? | One more entry for each proposed block that was shrunk | A value for every builder in every slot, which is 1,000 entries a slot at the limit |

The pilot runs stop early if no proving time is near the budget. That range now includes four sigmas of the error, and the margin. Without the margin, a builder could have fitted its blocks to
the rough estimate of the budget.

## Checks

On a network with a known budget, 1,200 slots at each of three margins and errors give a share of no-ops that agrees with Phi(ln(1 - m) / sigma). The highest bid is within half a point of that chance.
15% of the fuzzer's cases now fit their blocks.

My first summary rounded the throughput to whole bytes, which the test with 1 kB payloads noticed. `check` also called every stored summary of an earlier version altered,
because it lacked the new field; the compatibility tests caught that.
