# The read path of blocks

## Delivering input to a process

A worker passes input to a task in a memory file. It used to map that file, populate it and copy each received chunk
into the mapping. In a shuffle, `madvise` and `munmap` took 55% of the storage network thread, and checksums and
`memmove` together 7%. The worker now writes each chunk with `pwrite`, which neither clears the pages nor builds page
tables, and computes the checksum while the chunk is in the cache.

`bench-storage shuffle --slots 2 --megabytes 1000` on a shared 8-core machine, alternating. The machine's speed
varied by a factor of two, so the unchanged write stage of the same run is the reference:

| Variant | Read, MB/s | Write, MB/s | Read / write |
|---|---|---|---|
| Mapping | 1,124, 455, 858 | 1,404, 661, 1,136 | 0.80, 0.69, 0.76 |
| `pwrite` | 721, 796, 1,518 | 599, 569, 1,194 | 1.20, 1.40, 1.27 |

## Choosing holders

A random holder for each block spreads the load, but opens many connections for small blocks. A reader now counts a
new holder as 512 KiB of transfer, and selects the holder with the least cost.

| Read of 100 blocks with three replicas | Holders, random | Holders, least cost |
|---|---|---|
| 160 kB each, as in the result of 400 nodes | 71 (expected value) | 53 |
| 650 kB each, on a cluster of 100 workers | 72, 69, 67 | 97, 97, 97 |

## A client's read-ahead

A client fetched one page of 40 MiB at a time, so a 65 MB result needed two consecutive rounds of new connections. It
now starts pages of 16 MiB up to 72 MiB ahead.

On loopback, neither of the last two changes has a measurable effect. Reading 65 MB from 100 workers took 0.13 to
0.21 s with both, 0.14 to 0.19 s with random holders and 0.17 to 0.19 s with one page at a time. They are meant for
networks on which a first packet is slow, and were not compared on one.
