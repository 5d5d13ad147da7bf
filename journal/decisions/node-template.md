# Nodes are forked from a template

## Problem

A node held about 160 B for each validator, and sorted all of them at its start. At 30,000 validators that was 7.3 MB a node and a start of 39 s.
The target is at most 1.3 times the memory and the start-up time of a node among 3,000.

Reading the code found these tables in each process: the assignments, placements and link indices of the topology, two more copies of the placements, the addresses,
the groups three times, the suffix sets of the block codec, and the stripe trees or the mesh. Only the keys were mapped.

## Options

They were compared by reasoning, and only the last was built.

| Option | Why, or why not |
|---|---|
| Put each table into the mapped genesis cache | It needs a flat layout for a dozen types in five crates, and the next table would be forgotten. |
| Compute only a node's own part | A node's group and parents come from a sort of all validators. Another rule would change every row. |
| Fork the nodes from a process that has built the tables | It covers every table, also later ones, and changes nothing in the core. |

The agent cannot be that process: it has threads, and [its page tables are large](../bugs/failover/fork-of-a-large-agent.md). The template calls `clone` with
`CLONE_PARENT`, so the agent waits for, stops and kills its nodes as before. An agent replaces a template that something has killed or stopped.

## Results

Single runs of a few slots of `standard` with 4 builders, on a loaded machine:

| Validators | Private memory of a validator, before | With the template |
|---|---|---|
| 300 | 1.34 MB | 0.73 MB |
| 3,000 | | 0.65 MB |

A validator among 300 has larger shards. 30,000 processes exceed this machine's `pid_max`, so the target itself was not measured here.
A node's start takes about 13 ms of CPU time among 400, of which the fork is 0.3 ms and the creation and syncing of files about 8.

The template also builds the Reed-Solomon tables, which took 8 MB in each validator on a CPU without GFNI, and [tables for Ed25519](cpu-time-of-a-slot.md).

## Costs

- All nodes of a host have the template's command line and address layout. Their names are `node-ID`.
- `RssAnon` counts inherited pages in each node, so `resources.csv` uses `Pss_Anon`. Reading that for every node took 0.8% of a run's CPU time, so it is
  read for each builder and every 32nd validator, and the others subtract the same inherited amount.
- On the wall clock, each node still copies the peers' addresses.
