# Leads that nobody has traced

Independent tests by models saw these once, or read them from the code, during the work on 0.5.0. None has a test yet.

## Verdicts and figures

- The nodes of a host that is lost while the check catches up count as down in the unchecked slots, which once gave a stall the wrong cause.

## Operation

- One wall-clock run on several hosts under client load exited without a request.
