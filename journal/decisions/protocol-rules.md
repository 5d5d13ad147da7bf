# Additions to the protocol

## A3: no blocks without a reachable quorum

P3 lets a validator drop a shard only once the slot is saved, and O1 lets no view change. During a partition in which no side
has a quorum, the proposers of a side with a builder keep proposing. Each such block leaves a block, a view and a shard that
can never be proven irrelevant, because its certificate might exist on the other side. Memory and disk then grow with the
length of the partition.

Evicting old entries to disk bounds memory only, and adds a read to the voting path. Dropping them changes a view. Instead,
after 16 slots without a certified block a proposer requires Q observations of the previous slot, which it collects anyway.
Q prevotes need Q reachable validators, so this withholds no block that could be certified, unless observations are lost where
prevotes would not be. With a third down, 16 absent proposers in a row occur once in 43 million slots. A Byzantine proposer
can still add two blocks in each of its slots.

The same rule keeps a proposer and a builder whose clocks are both hours ahead from making validators with that clock prevote a
far-future slot, after which V1 would silence them for hours.

## R1: r follows a corrected clock

A node restarted with its clock two hours ahead computes r two hours ahead and would wait that long after the correction. R1
needs only that r is at least the true slot of the restart, and a correct clock at any later time gives such a value. So r is
the minimum over time. A clock that is wrong in the other direction was already outside the model for a lost disk, and with
an intact disk the stored prevote bounds r.

## R2: any block up to the head counts

Verifying a certificate for every block that the Q observations name would fail for blocks below the tip, which are no longer
in the tree. The node raises its lock to its head, whose certificate it has verified, so an observation that names any slot up
to the head's is covered. A faulty validator that names a false lower block achieves what naming genesis would.

## V3, A1 and A2: shards are pulled

The builder or proposer of a `proven` block does not know who lacks a shard. Pushing to everyone outside the evidence would send
up to 666 shards in every slot. A validator that lacks its shard asks instead, through the same request as shard repair.
That takes two hops too many under delay, so [A5](view-merge-delay.md) now pushes to the `late` validators that a quorum needs.

## Sampling: no second draw

Replacing an unanswered sample with a new draw tolerates absent custodians, but 8 successes in 24 draws happen 58% of the time
when a builder has released a third of the shards. The samples are therefore fixed, drawn among recent signers, and a silent
custodian's shard is requested from the builder.
