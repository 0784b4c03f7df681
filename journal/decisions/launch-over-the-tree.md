# The list of nodes travels down the tree

## Problem

The leader sent each node the addresses of all nodes. That is 7 MB for 400 nodes and about 450 MB for 3,200, from one thread and through TLS.

## Options

| Option | Drawback |
|---|---|
| Send the list with the input manifests, and launch the ranks before it arrives | PMIx, `MASTER_ADDR` and the count of ranks on a host need it when the processes are created |
| Send the whole list to the nodes of small gangs | A second path, to save about one round trip |
| **Launch when the list has arrived** | The launch follows the tree's connection and one hop for each level |

The list is a message of its own, ahead of the manifests. In the coordinator's test, the launches of 400 nodes have 51 KB in total.

On a quiet 32-core host, the wire-up of 200 ranks on 25 workers takes 29.7 to 30.5 ms, against 24.4 to 26.8 ms at 9bbc7da (three alternating medians of 40). The phase that now includes the list rose from 3.6 to 7.1 ms.
On 100 machines that phase took 30 to 80 ms on the slowest node. Creating the processes before the list would hide part of it, but needs a second source for the rank count, the host's ranks and PMI's mapping, and was not built.

## Manifests

Every node still gets all manifests. A rank may read any partition and any tile, so the engine cannot know a subtree's part, and retained memory is keyed by the whole input. For the main job on 400 nodes they have 0.6 MB, which by
arithmetic takes 30 ms for each of three levels at 165 MB/s, during the launch of the processes. Batched input arrives before the scan ends.
