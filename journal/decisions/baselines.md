# Baselines that follow their sources

## The problem

`committee`, `whole` and `cubic` are named after EIP-7732, gossipsub and Linux's CUBIC, and researchers read their results as claims about
those. A comparison with the sources found the differences below. We opened each source before the change.

## EIP-7732

The source is `specs/gloas` of consensus-specs at 29b4f1f1, and later copies of `should_build_on_full` and `compute_balance_weighted_selection`.

| The source | 0.7.0 | Now |
|---|---|---|
| Either verdict needs more than 256 of 512 seats. | 256 `late` seats were a verdict. | Both need 257. |
| Without a `late` verdict, the proposer builds on a payload that it has. | It followed its own view. | It keeps the block if it or any observer was `timely`. |
| A validator follows any block that extends a payload which it has. | A `late` validator needed evidence. | It needs none. |
| Seats are accepted by balance in repeated passes, so a validator can have several. | Equal validators had at most one seat, and under 512 validators there were fewer seats. | Each of 512 seats is an independent draw by stake. |

The third row follows from the first two: after a tie, half of the validators are `late`, and no block would get a quorum. So a faulty proposer can
now accept a late proof, as in the source, and the exhaustive model allows that for `committee`.

We considered thresholds of 256 and 257 instead, which keep a tie without changing the validators. With absent members neither is reached, and the
slot is then lost where the source keeps the payload. The source's passes over the candidates are not copied either. With 32 of at most 2,048 ETH, a
validator is accepted in one pass of 64, which is close to independent draws.

Two differences remain. Validators do not receive the committee's votes, so a `timely` view stands for the knowledge of a `timely` verdict. And if nobody
was `timely` and no verdict has formed, an honest proposer chooses `noop`.

Each thread caches the seats of four slots. Otherwise every validator would draw all 512 seats in every slot.

## Gossipsub

The sources are libp2p-gossipsub 0.50.1 (`behaviour.rs`, `queue.rs`, `handler.rs`, `config.rs`), `rpc_queue.go` of go-libp2p-pubsub at 03574b77, a copy
of nim-libp2p's `publish`, and the heartbeat of Ethereum's p2p specification.

| The source | 0.7.0 | Now |
|---|---|---|
| The heartbeat is 0.7 s, the forward timeout 1 s, the IWANT and IDONTWANT timeouts 3 s, and the backoff 60 s. | Shares of the slot, or multiples of the heartbeat | Those times, divided by the speedup |
| rust-libp2p floods every peer. nim-libp2p floods what its uplink sends in a heartbeat. | nim-libp2p's limit for all | Only `nim-libp2p` has it. Waku's calibration selects that. |
| IDONTWANT removes a message from the peer's queue, but not one that is being written. | Every forward was written at once. | A forward to a busy peer waits in the node, and can be withdrawn. |

A node may now have 256 peers instead of 64. No figure of the three published runs moved by more than one point. Full flooding brought `whole` nearer to the study behind EIP-8411:
its median for 1 MiB rose from 2.6 to 3.8 s against 4.85, and for 2 MiB from 5.1 to 7.5 s against 15. We first kept go-libp2p from withdrawing forwards, to explain
its -19% at 2 MiB. That changed no figure, and 0.7.0 had the same -19%.

## CUBIC

The source is `net/ipv4/tcp_cubic.c` of Linux 6.12.

| The source | 0.7.0 | Now |
|---|---|---|
| Slow start also ends once acknowledgements at most 2 ms apart have lasted half a round trip. | Only the test of the delay | Both. The slower end of the path spaces the acknowledgements, and another connection's turn ends the train. |
| HyStart stays off once it has ended a slow start. | It ran again after idle time. | As in the source |
| A timeout clears the maximum window, and turns HyStart on again. | It set the maximum like any loss. | As in the source |

In the nine real runs with CUBIC, `compare_network.py` found 68 of 72 times within 20% with a router of 50 ms, before and after. Without the router it
found 64 before and 65 after. The median difference of the twelve held-out runs stayed at 6% with the router, and went from 7% to 8% without it.
