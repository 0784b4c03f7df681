# How ranks learn their peers' endpoints

## Problem

MPI exchanges one endpoint per rank in a fence, and Spark's barrier stages exchange them through the driver. Both make every
rank learn about every other. A Lockstep worker has one fixed port and passes connections to its ranks, so the table of nodes
in `LaunchGang` could replace the exchange. The question was how much that is worth.

## Options

`bench-endpoint-exchange FUNCTION 3200 RUNS`, on 1,400 idle workers and 32 cores. All variants use one executable and end with
the same barrier, which connects through the node table, so the difference is the cost of the exchange.

| Function | Exchange | Runs | Wire-up |
|---|---|---|---|
| `node_table` | None | 5 | 0.286 s |
| `wire_up` | One put per rank, a tree fence, one get per rank | 5 | 0.336 s |
| `coordinator` | Each rank opens a TLS connection to the coordinator and reads all 3,200 endpoints | 1 | 7.45 s |
| `fence_all` | The tree fence, then each rank gets all 3,200 endpoints one by one from its worker | 1 | 23.6 s |

The `coordinator` variant uses the job's log as the store, so the puts travel over the workers' existing connections and the
reads are in pages. A coordinator with one request for each endpoint would be slower.

## Choice

The node table. Collectives need no fence, and a connection is opened when it is first used.

The fence itself is cheap: 0.05 s for 3,200 entries on 400 nodes. The expectation that the coordinator would be the slowest option
was wrong: 10 million gets from the local worker take three times longer, at about 73 µs of core time each on this host. What
matters is that no rank fetches every endpoint. On separate machines, a worker would answer only its own 25,600 gets. A read-only
copy of the store in shared memory would remove the round trips for native ranks, but not for MPICH's PMI-1 client, which is the
one that fetches everything. It was not built.
