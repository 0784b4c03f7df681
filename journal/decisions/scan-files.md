# Metadata, exports and ordinary files

## Problem

A tomography series gave twelve images without their angles. The cluster could hold the only copy of a scan and had no way to hand it to an
archive. The readers knew two sets of literal paths, and refused an aborted scan or any odd optional value.

## Metadata

It is one JSON text in the scan's metadata record. Typed fields for a sample and an angle would have fixed names that each beamline
chooses differently. It is not in the scan's status, because that is an etcd value, so `watch_scans` reads it from the description.

The parameters of a result come from the command-line parser, which also reads pipeline files. A list written by hand would have missed
the options for GPUs, which were added on the same day. The round-trip test showed that `pipeline export` had dropped a result's warnings.

## Export

Frames are stored in any order, so the file has one chunk per frame and an extendible dataset; nothing is buffered. Bitshuffle-LZ4 chunks could be
copied without recompression, but an archive should open without a plugin, so it uses deflate. One run wrote 1,975 frames of 256 x 256 in 1.4 s, which is 190 MB/s of pixels on one core. Missing frames are
an explicit list, because unwritten chunks do not survive `h5repack`.

## Files that were not closed

| Attempt | Result |
|---|---|
| No file lock, and h5clear's property that ignores the "open for write" flag | Reads an unclosed ordinary file. A SWMR file fails with "addr overflow", because its superblock has an old end address |
| Always open as a SWMR reader | Not used: HDF5 then skips its check for a truncated file |
| Open normally, close, and open as a SWMR reader | Reads both, also behind external links, and still reports truncation |

Only absent files at the end count as an abort. A gap in the middle means an incomplete copy. More positions than frames remain an error unless
the file shows an abort, because dropped frames would shift every later position.

## Scans on the dashboard

A table that the controller publishes as telemetry would have kept the dashboard ignorant of scans, but it would vanish at a failover and
after `pipeline stop`. The page instead reads the streams' durable attributes through a generic listing, and one script interprets them.
