# Cross-checks

[The manual](../../docs/cross-checks.md) describes them, and [defective nodes](defective-nodes.md) the engine's side.

## Problem

A core that computes some frames wrongly gave a wrong image and no sign. The sums are integers, and every kernel gives the same bits, so any two computations of a frame can be compared exactly.

## Frames

| Option | Outcome |
|---|---|
| Hash the terms that enter the image, and let another holder repeat them | A kernel adds its terms to the sums, so they would need their own array and a second pass. Who computes a frame changes within a round. It finds a repeating defect no sooner |
| Two holders compute a frame, and a third decides a mismatch | Needs a second phase, and the state of a round that has passed |
| **All working holders compute it once more, into scratch memory** | Chosen. Each computation tests a core, so four of one frame cost no more than two of two, and the majority is there at once |
| A job of its own for the checks | A barrier in each round, which waits for a rank without CPU time. Instead, each rank computes its check before one of its frames |

With fewer than three holders, each computes the frame twice, on different ranks. That also covers a gang on one machine.

No message is added. For each pair of nodes with common frames, one adds its hashes to an element of the errors' sum and the other subtracts them. The sum is awaited before each vote anyway, and grows by about six values a node.
One element for each group and holder would not do, because the working holders change between two checkpoints. The hash includes the object under the frame, which replaces a comparison of shared tiles.

A group's checks use three of its frames. Random ones would make each holder decode nearly all that it borrows, which takes four times the memory.

FFTW selects its code by the CPU, and the math library may round differently, so comparing those would accuse healthy machines. Nodes state a class of arithmetic, and the rounds that shift the probe are not checked.

## Sums

Dense sums have an element that makes their total zero, so each receiver checks its result. For the object, each node adds up the terms that it sends and subtracts the results of the tiles that it would store.
The first version **failed a healthy run**: a tile that only one node has keeps its terms in place, so a second batch counted them again. Such tiles are not summed between nodes, and are omitted.

A wrong sum names no node. That would need a checksum in each message, and could still not tell its sender from its receiver.

## Cost

Samples of `perf` in the ranks, on a shared host with AVX-512. The repeated frames are counted, because they run in the same kernel.

| | `pinned --scale 0.32` | `host --scale 0.1` |
|---|---|---|
| Repeated frames | 0.95% | 0.75% |
| Their hashes | 0.40% | 0.24% |
| Checksums of the sums | 0.42% | 1.43%; 1.89% before their rows were prefetched |
| Total | 1.8% | 2.4% |

Four alternating pairs of `pinned`, with builds that differed only in the checks, were disturbed by other programs. In the two quiet pairs, the rounds took 2.5% and 2.9% longer relative to the frames' CPU time.
