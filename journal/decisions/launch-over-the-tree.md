# The list of nodes travels down the tree

## Problem

The leader sent each node the addresses of all nodes. That is 7 MB for 400 nodes and about 450 MB for 3,200, from one thread and through TLS.

## Options

| Option | Drawback |
|---|---|
| Send the list with the input manifests, and launch the ranks before it arrives | PMIx, `MASTER_ADDR` and the count of ranks on a host need it when the processes are created |
| Send the whole list to the nodes of small gangs | A second path, to save about one round trip |
| **Launch when the list has arrived** | The launch follows the tree's connection and one hop for each level |

The list is a message of its own, ahead of the manifests. In the coordinator's test, the launches of 400 nodes have 51 KB in total. The time on separate machines has not been measured.

## Manifests

Every node still gets all manifests. A rank may read any partition and any tile, so the engine cannot know a subtree's part, and retained memory is keyed by the whole input. For the main job on 400 nodes they have 0.6 MB, which by
arithmetic takes 30 ms for each of three levels at 165 MB/s, during the launch of the processes. Batched input arrives before the scan ends.
