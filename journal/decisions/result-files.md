# Writing result files: deadlines and threads

## A hung directory

With a paused file server, every scan stayed `reconstructing` and no status had a warning. The write also held the controller's HDF5 mutex, which job submissions need.

| Option | Assessment |
|---|---|
| A warning from a timer, while the call keeps waiting | Each further scan holds an image in memory, and the mutex stays locked |
| Kill a child process at the deadline | A request that a FUSE server has accepted cannot be killed, so children would pile up |
| **A child process under a watchdog thread, with one overdue call for each directory** | Chosen. The scan finishes as `solved`, and its file is written later from the saved result |

The deadline doubles after each timeout, because a fixed one would repeat a slow write for ever. Full and missing directories take the same path, instead of failing the scan.

## Large images

A 1.04 GB image gives a file of 2.7 GB. One thread computed four whole maps and passed them to HDF5. Now HDF5 only allocates contiguous datasets, and threads compute bands
of rows, write them with `pwrite` and start their writeback. The picture no longer copies the image. These were not timed separately.

| `pipeline export`, with the read from the cluster; 10 cores of a busy host, alternating | Seconds | CPU seconds |
|---|---|---|
| 9bbc7da | 18.3, 14.3, 13.6 | 14.3, 12.8, 12.6 |
| Bands | 4.6, 3.4, 3.1 | 7.1, 7.8, 9.1 |

The five arrays (every third row was hashed) and the picture had the same bits.

## What stands in the way

One process still reads and holds the whole image. The same offsets would let tasks on several machines write their bands, but a fenced task could then write into the published
file. Each attempt needs its own file, joined by a virtual dataset, which is no longer one file. That was not built.
