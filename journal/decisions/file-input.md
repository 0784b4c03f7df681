# Reading HDF5 files safely and in parallel

## Problem

Of 1,500 copies of an 18 kB CXI file with 1, 4 or 16 random bytes, HDF5 1.10 crashed on 7 and was still running after 40 s
on 3. At least five of the ten had a changed global heap, which holds the `units` strings. The client also decompressed
and recompressed every frame on one core, which made a gzip file twice as slow as an EIGER file.

## Options

| Option | Outcome |
|---|---|
| A signal handler and a watchdog in the command | Not built. It could only exit, and would leave a job and half a stream |
| Read the file once in a child, then again in the command | Not built. It doubles the time of clean files |
| A wall-clock timeout | Not built. Tape-backed or busy storage would fail a clean file |
| Threads | Not built. HDF5 serializes all calls, including its filters |
| **Forked children with a limit on processor time per call** | All 1,500 files give a result or an error with the file's name, the slowest of the former crashes and loops after 4.2 s. Two more, which had given another error, now reach the limit first |

## Speed

Up to 16 children each read every n-th batch of 8 MB and return compressed frames. Median seconds of 3 alternating runs
on 32 cores, for the whole command (docs/performance/files.md):

| Format | 500 frames, before | After | 10,000 frames, before | After |
|---|---|---|---|---|
| CXI as `simulate` writes it | 0.49 | 0.37 | 3.81 | 1.98 |
| CXI, gzip chunks of 10 frames | 0.44 | 0.36 | 3.36 | 1.65 |
| NXcxi raster | 0.36 | 0.32 | 2.01 | 1.61 |
| EIGER, external links | 0.36 | 0.34 | 1.74 | 1.54 |
| EIGER, virtual dataset | 0.46 | 0.35 | | |

The gain for external links, whose chunks are only copied, is within the noise (1.42 to 2.13 s before). The other formats now
take about as long, so the rest is probably in the later stages; I did not profile it. A virtual dataset that concatenates
whole datasets is now read from their chunks, which also removes the need for the plugin; that change was not timed alone.
Its large case has no figure because h5py, which reads it at about 25 MB/s, exceeded the benchmark's timeout.

## Also found

`simulate --write-scan` replaced any file, and `reconstruct --output` any file without readable frames: a position file, a
probe, a corrupt scan or an unrelated picture with the same stem. `beam_center = [11, 16]` was refused in a pipeline
definition. A sorted position table with a `frame` column, and the `{series}` file of an earlier series with the same
number, gave wrong positions without an error.
