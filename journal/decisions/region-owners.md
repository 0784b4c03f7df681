# Which node sums a shared tile

## Problem

A region allreduce sends each tile's terms to one owner and the sum back. Between machines, the owner was the
contributor with the fewest transfers so far. That balances bytes, but it scatters a node's tiles over all its
neighbours. On `facility` a node's region is three times as wide as its share of the positions, so it has dozens of them,
and a round waits for the slowest of their messages twice.

## Options

These are counts from a NumPy model of the tile grid: 400 nodes on a Hilbert curve over a regular raster. They are not
timings. "Awaited nodes" are those whose frames a node's sums wait for, directly or through an owner.

| Scan | Owner | Messages sent per node and round, mean (maximum) | Tile transfers of the busiest owner | Awaited nodes |
|---|---|---|---|---|
| `facility` (mean 309 transfers) | Lowest index | 21 (39) | 1,320 | 51 |
| | Fewest transfers | 49 (69) | 523 | 78 |
| | **Nearest centroid** | 30 (43) | 470 | 49 |
| `host` (mean 119) | **Lowest index** | 11 (17) | 386 | 20 |
| | Fewest transfers | 19 (28) | 174 | 30 |
| | Nearest centroid | 16 (22) | 205 | 26 |

The nearest centroid is better than the old rule in every column, even in the balance that the old rule aimed at: its
greedy pass in tile order cannot correct its early choices. On one host only the total counts, so the lowest index stays.

Nodes with equal regions have equal centroids, and one of them would own everything. A contributor is therefore passed
over once its transfers exceed 1.25 times its tile count. That bound never applies in the two scans above.

## With rectangular shares and border frames

Borrowed frames widen a region to 3.3 times its share. I expected a node to meet 24 owners, and 15 if the owners' cells were shifted by half a share. The same kind of model refuted
that, because the bisection's rectangles do not form a regular grid:

| Owner | Messages, mean (maximum) | Transfers of the busiest owner (mean 351) |
|---|---|---|
| **Nearest centroid** | 31 (41) | 608 |
| Nearest shifted centroid | 32 (42) | 666 |
| Fewest new pairs of nodes, up to 1.25 times the tile count | 28 (49) | 552 |
| Only every second node | 20 (40) | 935 |

The first row omits the bound on transfers. Fewer messages cost a busier owner, so nothing was changed.

## One hop instead of two

Every contributor could send its terms straight to every node that needs them. A tile of `facility` has about 9 users, so this
sends about 4.5 times the tiles to save one hop of 3 to 5 ms, and at 165 MB/s the extra bytes take as long. It was not built.

## Fewer messages on one host

The lowest index leaves every node a part to own. A model of `host` with 400 rectangular shares gives these counts:

| Owner | Messages sent per node and round | Nodes that own tiles |
|---|---|---|
| Lowest index | 11.2 | 400 |
| **The contributor that became an owner first, otherwise the one with the most remaining tiles** | 7.9 | 203 |
| Greedy set cover | 7.6 | 218 |
| One of each 8 consecutive nodes, even if it does not use the tile | 5.8 | 50 |

The chosen rule needs only the existing pass over the tiles. The last one transfers more tiles, and its owners need memory for tiles outside their
patches. `solver-round.md` has the measured gain.
