# A few control messages lowered BBR's bandwidth estimate

**Found by.** New fuzz seed 62004529, run by a model.

**Symptom.** Without any fault, one chunk of 64 KiB took 517 ms instead of 12 ms. Under `whole` gossip a vote certificate waited behind it, and a builder lagged at the end of the run.

**Cause.** An old estimate is replaced by the sample of a round that was not application-limited. The model judged that by the round's last flight alone. A round of a few control messages
therefore counted if a large message had been written behind the last of them.

**Fix.** A round lowers the estimate only if none of its flights emptied the socket.

**Where else.** CUBIC and Reno have no such estimate. A round whose only flight is such a control message counted until [a later fix](link-bbr-zero-sample-stalls-connection.md).

**Test.** The case `bbr-estimate-collapses` fails without the fix.

**Cost.** Results under `bbr` change where an estimate had collapsed.
