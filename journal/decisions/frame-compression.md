# Compressing and filtering frames at 2 GB/s

## Problem

Receivers must store 2 GB/s twice, and the disk of the test host syncs 320 to 430 MB/s. The compression ratio therefore
sets the ingest limit, and every core spent on compression is taken from the solver. The reference bitshuffle-LZ4 library
needs 1.1 cores to compress that stream and 1.4 to decompress it. The roofline is one pass over the frame: memcpy of
frames that are not in cache runs at 20 GB/s on one core.

All rates are uncompressed GB/s of one core's CPU time, the median of 7 passes of `frame_benchmark` on a shared 8-core
EPYC. Other load changed all rates of a run, memcpy included, by up to 2x, so compare only within a table.

## Encodings

Simulated 1028 x 512 frames at a background of 0.01 counts per pixel, and at 0.1 in brackets:

| Encoding | Ratio | Compress | Decompress |
|---|---|---|---|
| Bitshuffle-LZ4, reference library | 27.5 (11.7) | 1.8 (1.2) | 1.4 (1.3) |
| Bitshuffle-LZ4, transposed in SSE2 registers in one pass | 27.5 (11.7) | 2.1 (1.5) | 2.7 (2.6) |
| Sparse, SSE2 with a loop over set bits | 61.1 (17.4) | 7.9 (4.6) | not measured |
| Sparse, AVX-512 VBMI2 (chosen; SSE2 on other CPUs) | 61.1 (17.4) | 17.9 (14.9) | 29.4 (23.2) |

The plan was a faster bit transposition. It gained only 17% in compression, because LZ4's match search takes two thirds
of that time, and a perfect transposition would reach about 3 GB/s. LZ4 also spends a token, a literal and an offset on
every isolated photon. The sparse encoding applies one branch-free step five times (a bitmap of the uncommon elements,
then those elements), which is two instructions per vector with VBMI2. It reaches 87% of memcpy.

It gains nothing in size on dense frames: 10.1 against 9.9 for uncropped 256 x 256 patterns, and no gain at a background of
20. Below 4:1 the receiver therefore also tries bitshuffle-LZ4 and keeps the smaller, at 1.4 GB/s. A frame that the
detector has compressed is stored unchanged; transcoding would halve its size for about 0.8 cores at 2 GB/s.

The simulated frames hid a weakness. A captured EIGER2 16M frame has 7% gap pixels of 65535, and the sparse encoding
stored it at 11:1, against 70:1 for LZ4, which finds the runs. Adding 1 to each stored value turns that flag into zero
bytes: 50:1 for the capture, and 65.3 instead of 61.1 for the simulated frames. LZ4 remains better on such nearly empty
frames with wide gaps.

## CPUs without AVX-512

A 32-core test host without AVX-512 stored only 1.36 of 4 GB/s from one socket at a background of 0.1. The SSE2 code looped
over the set bits of each mask, which mispredicts about one branch for every 64 pixels, and the simulated detector decodes
every frame on one thread. The replacement moves eight words at a time with an SSSE3 byte shuffle from a table, and writes the same bytes.
GB/s for blocks of Poisson noise, the best of 15 passes in CPU time:

| Mean count | Compress: loop | Shuffle | Decompress: loop | Shuffle |
|---|---|---|---|---|
| 0.001 | 6.3 | 8.6 | 22.5 | 13.0 |
| 0.01 | 6.9 | 10.3 | 10.8 | 19.0 |
| 0.1 | 3.5 | 7.5 | 4.8 | 13.0 |
| 1 | 1.1 | 4.8 | 1.2 | 6.8 |

The loop decodes almost empty frames faster, but those limit nothing. The same socket then carried 2.10 GB/s, in one run;
[the sender's kernel time](detector-capture.md#one-socket-on-32-cores) was the next limit.

## Recompression with idle threads

With three replicas on the 32-core host's one disk, both missed ingest goals stopped at 610 to 680 MB/s of writes. 4 GB/s at a background
of 0.1 needs 678 MB/s, and 8 GB/s as bitshuffle-LZ4 needs 860. A profile at a reduced rate showed no CPU cost worth removing: per GB of pixels the sender
used 0.58 s, the gateway about 0.45 s, and the three replicas together 0.15 s. So the bytes had to shrink.

The sparse encoding spends 0.90 bits on a pixel at a background of 0.1, whose noise has an entropy of 0.48. Most of the excess is in bitmap bytes
with one set bit, which an entropy coder removes. Zstandard over a whole sparse frame, one pass over 60 frames on a loaded machine:

| Frames | Sparse | Level 1: ratio | Compress | Decompress | Level -1000 with Huffman coding: ratio | Compress |
|---|---|---|---|---|---|---|
| 1028 x 512, background 0.01 | 65.1 | 97.4 | 10.2 | 40 | 93.9 | 38 |
| Background 0.1 | 17.7 | 25.5 | 4.6 | 14 | 24.0 | 8.3 |
| Background 1 | 5.9 | 6.9 | 2.0 | 5.7 | 6.8 | 4.3 |
| 256 x 256, background 0.01 | 10.3 | 14.6 | 1.4 | 4.1 | 13.1 | 4.8 |

Level 1 was chosen, because the faster levels do Huffman coding only through an experimental parameter. Rice codes for the gaps between photons would reach about 26:1
by calculation, but need a new scalar codec. The filter has to undo the Zstandard layer for the whole frame, so frames below 24 KiB, which include those of all
three presets, are left alone.

Recompressing every frame would lower the rate that a small gateway can capture, and so lose frames. A thread therefore recompresses only a message that has waited less than
10 ms, and skips 63 frames after one that did not shrink, such as an EIGER frame with wide gaps. Subscribers never recompress, because the controller compares
the bytes of their first frames.

| `bench ingest`, one run of 4 s on a loaded 8-core machine | Ratio before | After | Added CPU seconds per GB |
|---|---|---|---|
| 0.6 GB/s at a background of 0.1 | 17.7 | 25.4 | 0.2 |
| 1 GB/s as bitshuffle-LZ4 | 27.9 | 61.5 | 0.3 |

A scan gave the same `image_hash` from recompressed frames as from sparse ones.

## Filter

| Change | Before | After |
|---|---|---|
| Decompress only the blocks of the crop's rows (bitshuffle-LZ4, crop 128) | below 2.7 | 8.7 |
| Sparse instead of bitshuffle-LZ4 | 8.7 | 30.5 |
| Masking and sums without branches, with AVX2 (crop 128) | 30.5 | 43.3 |
| The same, uncropped 256 x 256 | 1.4 | 1.9 |
| Skip the transposition of all-zero byte planes (whole-frame decompression) | 2.7 | 3.6 |

The first masking loop used conditional expressions and took as long as the record encoding in the profile. What remains
is mostly the solver's record encoder, a scalar loop over nonzero pixels. Vectorizing it would save under one core across
a whole cluster for uncropped frames, and 0.03 cores for a crop of 128, so it stays.
