# Archiving scans

## Problem

No setting both bounded the disks and kept all frames, and an export by hand ran at 0.1 to 0.4 GB/s of pixels, on one thread with deflate.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who writes | One job for each scan, whose threads compress and one of which writes the chunks directly | Tasks on several machines: they need a virtual dataset over many files, which users must keep together. Scans already run in parallel |
| Task or service | A service: it may connect to the cluster, and holds no slot | A task would wait behind gangs, and a hung directory would hold its slot. The price is CPU time that the scheduler does not count |
| Who decides | A thread that watches the scans' statuses, with its own attribute | A step of the controller's state machine would keep finished scans active, so a hung archive would stop the capture at 600 scans |
| A later version | Its own file, by an exclusive rename | Replacing the file: a paused old job could rename version 1 over version 2 after the frames were deleted |

A job that ends between its rename and its report leaves a verified file that the cluster does not know. The retry writes a second one instead of trusting it.

## Rate

From the end of a scan to its verified file, with frames of 1028 x 512 pixels on 10 cores of a busy host: 18,776 frames in 8.5 s, which is 2.3 GB/s of pixels.
Two runs on the overloaded host gave 1.3 and 1.2 GB/s. Not measured on a quiet host.

## Not built

`retention_bytes` lists all scans in each pass, and the archiver lists them once at its start, so neither is ready for a million scans.
