# The frame kernel

## Problem

A frame needs two Fourier transforms and four pointwise passes a round. The goal was 1.5 times the two transforms.
With FFTW and separate passes (the general kernel, still used for other sizes), a frame took 2.7 times at 128 x 128 and
3.8 times at 256 x 256. It also cannot use FFTW's measured plans, whose results depend on timing.

## The tiled kernel

It splits each transform into a pass over rows that are 16 apart, a pass over columns that are 16 apart, and
16 x 16 tiles. Real and imaginary parts are separate, the spectrum is never sorted (frames are stored in its order),
and the pointwise work is fused into loads and stores. In the same run it took 0.87 and 0.73 times FFTW's two patient
transforms with AVX-512, and 1.1 and 1.8 times with AVX2.

## Later attempts

Median microseconds per frame; the variants alternate in one process on a busy Zen 5 machine. "Cold" cycles through
the data of 25 nodes, as a core does when many nodes share a host.

| Change (cumulative) | 128, warm | 128, cold | 256 |
|---|---|---|---|
| None | 45.1 | 51.3 | 281 |
| **Prefetch the frame's pixels two tiles ahead** | 45.1 | 48.6 | 266 |
| Prefetch the next row of the object and its sums | 48.1 | 46.5 | 267 |
| Clamp with one `vrangeps` instead of a minimum and a maximum | 44.0 | 47.1 | 267 |

Only the first gain repeated clearly in a second run, so only it was kept. I had expected the object's rows, 32 short
streams, to matter most. A third of the backward vertical pass's instructions are address arithmetic and spills, which
is the largest known waste.

Compiler options did not remove it. `-fno-ivopts` without invariant motion, `-mtune=znver3` and `-fno-tree-ter` were within 4%
of the default, and `-fschedule-insns -fsched-pressure` was 5% to 35% slower.

## Whole rows

In the `host` scan the two vertical passes took 59% of the kernel's time for about a third of its arithmetic. With the pointwise
work fused into their butterflies they read 32 or 64 short streams at once. The alternative does the pointwise work on whole
rows and transforms 8 or 16 such rows in place, at the price of one more store and load in the cache.

Median microseconds of CPU time per frame in two runs, with cold data on the busy Zen 5 machine. The variants alternate.

| Change (cumulative) | 128, AVX-512 | 128, AVX2 | 256, AVX-512 | 256, AVX2 |
|---|---|---|---|---|
| Fused | 54, 70 | 81, 106 | 318, 316 | 503, 562 |
| **Whole rows** | 51, 62 | 81, 91 | 282, 264 | 432, 430 |
| **No access to the object's sums where a vector's terms round to 0** | 52, 62 | 77, 92 | 250, 245 | 440, 432 |
| Prefetch the object's next row | 51, 64 | 78, 93 | 238, 249 | 411, 455 |

Fusing less was faster, against my expectation, and the image has the same bits. The probe is now plainly row-major.
Pages of 2 MiB for the shared memory (`MADV_COLLAPSE`) gave 1% to 10% in four pairs, mostly about 4%. They need aligned mappings
in the engine and were not built.

In the projection, masking an invalid pixel once instead of three times gained 2% to 4% with AVX-512 and about 1% with AVX2
(10th percentiles). Peeling the first mode off its loop, and the hardware's division and square root, added at most 3%.

## Other sides

A side is 16 times a radix, and nothing but the unrolled transform required a power of two. A direct transform of odd
size at the bottom of its recursion adds the radices 3, 5, 6, 10, 12, 20 and 24. The vertical pass no longer exists once per
pointwise operation, so the program grew by only about 0.1 MB. For the remaining sides, the general kernel's projection was scalar
because of one running sum; it now keeps a sum per column, and its loops use AVX2.

## Second design: the roofline

The kernel was two thirds of the `host` scan, and the goal became 0.7 times FFTW's two transforms. Vector operations per vector of pixels, for
one mode without the probe's gradient:

| | 128, AVX-512 | 128, AVX2 | 256, AVX-512 | 256, AVX2 |
|---|---|---|---|---|
| Butterflies and twiddles | 77 | 77 | 89 | 89 |
| Shuffles | 16 | 12 | 16 | 12 |
| Exit wave, projection and object terms | 27 | 28 | 24 | 25 |
| Microseconds at 4 operations a cycle and 2.85 GHz | 11 | 21 | 46 | 91 |
| The same at the measured 7.5 operations a nanosecond | 16 | 32 | 70 | 138 |
| Final kernel, cold data: minimum, median | 29, 39 | 43, 55 | 140, 175 | 186, 249 |

The machine (Zen 5) has no performance counters. A loop of independent additions and multiply-adds reached only 7 to 8.3 of
the possible 11.4 operations a nanosecond, presumably because each virtual CPU is one thread of a busy core. Counted from the disassembly, AVX2 executes about 190
instructions per vector, of which 117 are the operations above.

A pixel moves 66 to 82 bytes between the L1 and L2 caches: 8 of the object, 16 of the probe, 40 of the wave, 2 of the frame and up to 16
of the sums. At 32 bytes a cycle that is 12 to 15 us at 128 x 128, as much as the arithmetic of AVX-512, and the two overlap only partly.
So AVX2 is bound by instructions and takes 1.7 to 1.8 times its limit on a shared core. AVX-512 takes 2.4 times.

Absolute times moved by 50% within seconds. I therefore loaded the variants as shared libraries into one process, alternated them every 48 frames and
took the median of the paired ratios. Nearly identical code then differs by about 3%, at worst 6%, so the small gains are uncertain. "128" cycles through the data of 16 nodes; "256" has one node.

## Second design: what each change gained

Each row is the time relative to the same code without that change.

| Change | 128, AVX2 | 256, AVX2 | 128, AVX-512 | 256, AVX-512 |
|---|---|---|---|---|
| **No probe gradient** (in the rounds without a probe step) | 0.93 | 0.93 | 0.92 | 0.90 |
| **Slabs, constant strides and a tile in radix-4 steps** | 1.02 | 0.95 | 0.88 | 0.83 |
| **The hardware's division and square root** | 0.96 | 0.93 | 0.98 | 0.96 |
| **Prefetch the next row of the object and the probe** | 0.94 | 0.99 | 0.97 | 0.98 |
| **Prefetch the sums below a vector that is in the beam** | 0.98 | 1.02 | 0.97 | 1.00 |
| **Load each vector once** | 0.95 | 0.96 | 0.97 | 0.99 |
| **Prefetch the next tile** | 0.99 | 0.98 | 1.01 | 0.99 |
| **Loops instead of unrolled code for AVX2** | 0.97 | 0.93 | | |
| All together, against the first design with its probe gradient | 0.72 to 0.78 | 0.71 to 0.73 | 0.75 to 0.77 | 0.71 to 0.74 |
| No error sum | 0.99 | 0.97 | 0.98 | 1.01 |
| Object terms fused into the backward horizontal pass | 0.98 | 0.99 | 1.03 | 0.99 |
| One test per block, not per vector, for terms that round to 0 | 1.00 | 0.99 | | |
| The row's term loop inlined | 1.00 | 1.00 | 1.00 | 0.97 |
| Prefetch the slab in the vertical pass | 1.01 | 1.11 | 1.02 | 0.98 |
| Non-temporal prefetch of the frame | 1.01 | 1.00 | 1.03 | 1.03 |
| Slabs without unused pages between them | 0.99 | 0.98 | 1.03 | 1.02 |

Only the bold changes were kept. `-mtune=znver3`, `-fno-tree-ter`, `-fno-schedule-insns2` and `-fno-ivopts` were again within 4%.

- **Slabs.** The horizontal pass now comes first and reads whole rows of the object and the probe, so the exit wave is never stored.
  Every stride is that of the greatest radix, which makes each address a pointer plus a constant and removes the address arithmetic
  that was the largest known waste. A mode reserves 2 MB of addresses and touches only its own pages.
- **The tile.** A transform of 16 complex vectors needs twice the registers of AVX2. It is now seven steps of radix 4 with eight live
  vectors. Half of the transposition follows one step and half precedes the next, because the order of the frequencies in the lanes is free.
  With one mode, the projection happens in registers between the last forward and the first backward step. I expected this to help AVX2 most,
  but by itself it helped only AVX-512. AVX2 needed the shorter code too: the tile went from 3,100 instructions to 1,600 in loops.
- **The divider** had gained at most 3% in a loop of its own. Between butterflies it works in parallel with them and replaces eleven
  operations with two. Intel's divider is slower for 512 bits, and no Intel CPU was measured.
- **g++ 12.** It loads an operand again for each use, also an unaligned one. It ignored `#pragma GCC unroll 1`, so my first
  test of loops compared unrolled code with itself. Real loops were then 20% slower, because predictive commoning carried 30 vectors from one
  iteration to the next on the stack. Empty `asm` statements prevent all three.
- **Not built.** Frames are already 16-bit counts and 3% of the cache traffic, so a sparse form would add instructions to save
  little; on a host whose memory bandwidth is saturated this may differ. One table for both dimensions' twiddles would save 7 of 117
  operations but read 16 more bytes per pixel. Huge pages were not tried again.

## Subpixel positions

A frame used to take six transforms per mode and several scalar copies: two to shift the probe, two of its own, and two to shift its probe term
back. `SubpixelKernel` transforms the probe once per pass, which leaves three, and five in a round that needs the probe term for a probe step or to
refine positions. The term is no longer rounded before it is shifted back, only afterwards. Against a whole position, a frame
costs 1.4 to 1.6 times as much without the term and 2.2 to 2.9 times with it. Summing the terms as spectra would save one more transform in a
quarter of the rounds, about 7%, but would give the probe's sums two meanings.

## Any product of small primes

A side of 100 took 2.0 times its FFTs on this machine with the general kernel. The strip algorithm treats 16 columns as the
lanes of a mixed-radix transform with radices from 2 to 13, transposes each band of 16 rows, and does the same again. It shares the butterflies,
the projection and the row operations with the tiled algorithm. Masked loads and stores keep it inside the frame.

| Ratio to two FFTW transforms, warm data | General | AVX2 | AVX-512 |
|---|---|---|---|
| 100 x 100 | 1.96 | 0.89 | 0.54 |
| 200 x 200 | 1.45 | 0.90 | 0.58 |
| 170 x 170 | 1.36 | | |

With a prime factor above 13, FFTW itself is so slow that the general kernel is within 1.5 times. The passes of both
instruction sets grew from 0.31 MB of code to 0.54 MB.

## Review for wrong results

A second reader found none. The tests had compared the SIMD kernels only with the general one, and that one with the definition only up to
a side of 19. They now compare all three with a double-precision evaluation of the definition: every side up to 260 in each dimension,
a side of 4,096, 16 modes, frame totals of 0.001 and 10^12, the greatest count and a fully masked frame. Each test frame follows one that
fills the scratch memory with NaN, and no sum outside the frame may change. The tests select each kernel explicitly, so a CPU with AVX-512
also runs the AVX2 code. Once, Valgrind found no invalid access in the AVX2 kernel, and the general kernel passed on an emulated CPU
without AVX (`qemu-x86_64 -cpu Nehalem`). The whole solver does not run there, because the emulator cannot map the node's sparse memory file.

## Third design: Zen 3

The second design was tuned on Zen 5, but `host` runs on Zen 3 (family 25, 3.24 GHz). There a frame of 128 x 128 took 52 us on a core of its own,
which is 0.82 times FFTW and 80 cycles per vector, and 92 to 99 us with all 32 virtual CPUs busy. I expected the 512 kB L2 cache, which two threads
share, to be the limit. It is not: a side of 64 cost as much per pixel, cold data cost 1%, and pages of 2 MiB gained nothing.
Loops of independent 256-bit instructions showed the real limit:

| Cycles per iteration | Zen 3 | Zen 5 |
|---|---|---|
| 10 fused multiply-adds, 10 additions | 5.0 | 5.4 |
| The same with 4 loads and 4 stores | 8.3 | 6.1 |
| 10 fused multiply-adds, 4 stores | 8.7 | |
| 10 multiplications, 10 additions, 4 stores | 5.0 | |
| The same with 4 loads | 6.4 | |
| A division and a square root | 8.5 | 7.0 |

So Zen 3 executes no fused multiply-add in a cycle in which it stores a vector, and it completes about 4.25 loads and operations a cycle.
Butterflies of six fused multiply-adds minimize the instruction count, and were the wrong choice.

| Limit in cycles per vector at 128 x 128, from approximate instruction counts | Before | After |
|---|---|---|
| Fused multiply-adds / 2 + stores | 46 | 38 |
| (Operations + loads) / 4.25 | 40 | 43 |
| Traffic between L1 and L2, at 32 bytes a cycle | 19 | 19 |
| Divider | 8.5 | 8.5 |
| Measured with one thread on a core | 87 | 75 |
| Measured with 32 threads, assuming two on each core | 76 | 64 |

The measured rows compute the probe's gradient for a quarter of the frames, as do the following tables. At 43 cycles, the 5.5 million frames
of `host` would take 9.4 s on 16 cores. At the measured 80 us a thread they take 13.8 s.

The variants were shared libraries in one process. With 32 threads, all threads ran the same variant in each time slot. Two copies of one variant
differed by up to 2%. Each row is the time relative to the same code without that change.

| Change | 128, 1 thread | 128, 32 threads | 256, 32 threads |
|---|---|---|---|
| **Butterflies of a rotation and four additions** | 0.89 | 0.86 | 0.83 |
| **A flag for each block that was recently in the beam, and a prefetch of the next row's flagged sums** | 0.97 | 0.97 | 0.97 |
| Both, in microseconds | 55.1 to 47.6 | 96.0 to 80.4 | 417 to 335 |
| No fused multiply-add at all | 1.05 | 1.06 | 1.07 |
| The next tile's divisions and square roots spread over the backward transform | 0.99 | 1.05 | 1.06 |
| The division in the last forward step and the square root in the first backward step | 0.99 | 1.02 | 1.04 |
| Two Newton steps instead of the divider; for half of the vectors | 1.14; 1.05 | 1.17; 1.08 | 1.13; 1.10 |
| No test for terms that round to 0 | 1.01 | 0.99 | 1.07 |
| Slabs transformed in place, without the buffer of rows | 1.04 | 1.03 | 1.04 |
| Object terms fused into the backward horizontal pass | 1.00 | 1.01 | 0.99 |
| The horizontal passes inlined into the loop over rows | 1.03 | 1.02 | 1.01 |
| The tile's loops over quarters unrolled | 1.09 | 1.10 | 1.13 |

Spreading the divider's work was my main guess: the tile took 37 cycles per vector in the L1 cache, and its projection is a chain of about 70 cycles.
But the spread version stores the spectrum, and stores were the scarce resource.

The flag exists because the test for zero terms ends a long chain of dependent operations, so a mispredicted branch on it is resolved late. A flagged
block is added without a test. Any other block is still tested, so the sums do not depend on the flags or on the probe's shape.
With AVX-512 on Zen 5 both changes together gained 1% to 5%. A quiet core there takes 25 us at a side of 128 and 103 us at 256.

Radices 6, 10, 12, 20 and 24 now use the prime-factor algorithm, which has no twiddle factors, and the strip algorithm prefetches the object.
Together, by the minimum of 21 passes on Zen 5, a side of 100 went from 40.6 to 37.2 us with AVX2 and from 24.0 to 22.7 us with AVX-512. A side of 96,
which has only the first change, went from 22.4 to 21.2 us and from 15.5 to 15.1 us.

A subpixel frame needs 3.5 transforms on average instead of 2, so the strip algorithm's 0.86 times FFTW becomes 1.5. Three modes cost 2.9 to 3.2 times one mode.
Summing the probe's terms as spectra remains the one known saving, of about 7%.

## Zen 4

[Interpolation](solver-interpolation.md) has replaced the subpixel transforms above. A single-mode frame of 256 x 256 takes 146 us on a quiet Zen 4 core at 3.64 GHz, or 130 cycles for 16 pixels.
That core completes one 512-bit addition, one multiplication and one load in a cycle, one store in two, and a division with a square root in about 16. Shuffles share those pipelines.

| Cycles for 16 pixels | Limit | By | Measured |
|---|---|---|---|
| Exit wave and forward horizontal pass | 9 | Multiplications | 20 |
| Both vertical passes | 17 | Additions | 21 |
| Tile | 40 | Additions and shuffles | 53 |
| Backward horizontal pass | 9 | Additions | 10 |
| Terms, with the probe's in a quarter of the frames | About 7 | Loads and stores | 17 |

The frame takes 1.6 times these limits, and a side of 128, which fits the L2 cache, only 10% less for each pixel. Each row below is the time relative to the same code without that change, with two threads on a busy machine.
Five instances of each variant alternated, because the physical pages of one instance changed its time by 4%. Two copies of one variant then differed by 0.2%.

| Change | AVX-512 | AVX2 |
|---|---|---|
| **Bound the terms outside the beam without reading the probe** | 0.97 | 0.97 |
| The same at a side of 128, which the beam fills | 1.01 | 1.01 |
| No object terms at all, as the limit of that idea | 0.92 | 0.92 |
| A quarter of the additions as fused multiply-adds with the same bits | 1.00 to 1.01 | |
| Pages of 2 MiB for the scratch memory | 1.02 | |
| Prefetch two rows ahead; only into the L2 cache | 1.02; 1.00 | |
| No prefetch of the probe; of the object; of the next tile | 1.01; 1.01; 0.99 | Tile: 1.01 |
| Prefetch the next slab's probe during the vertical pass | 1.00 | 1.02 |
| The last sweep in reverse order, to reuse the L2 cache | 0.99 to 1.02 | 0.99 to 1.00 |
| Slabs without unused pages; a shorter stride of the rows | 0.99; 1.00 | 0.99; 0.99 |
| `-fschedule-insns -fsched-pressure` | 1.03 | 1.20 |

The bound replaces the flags of recent frames. Each pass finds the blocks of each row that the beam illuminates, and the greatest intensity outside them. That intensity times the
residual's power bounds a term, and a row that exceeds the bound is computed whole, so the bits do not change. A probe from only a few hundred frames has noise above the threshold, and gains nothing.

I expected the addition pipelines or the divider to be the limit, and neither was by itself. The remaining known gains change the bits or the work: one table of twiddles for both dimensions (6% of the operations), and omitting the backward
horizontal pass of rows outside the beam (4%), after which a frame would no longer be transformed at full size.

On a quiet 32-core Zen 3 host with all cores busy, the bound and the exposure's sum together changed a single-mode frame from 342 to 331 us at a side of 256, and **from 77.8 to 80.2 us at 128** (medians of six alternating runs).
At 512 it went from 2,546 to 2,563 us, and with the probe's gradient from 3,132 to 2,860. At 128 the beam leaves almost no block dark, so the bound only adds instructions, and the flags had skipped some sums. Omitting it where few blocks are dark is untried.
A run whose three-mode variants were longer had suggested 25% more at 512: the processes are not synchronized, so one variant's memory traffic slows the others.

## One call for each slab

At a side of 128 a row has eight blocks, and about a sixth of the instructions of its forward pass with AVX2 were the call and its addresses. The forward horizontal pass now takes a whole slab. With one mode, so do the backward pass and the object's terms, with a constant width, and
a row that the beam fills skips the bound. Paired times with eight threads on an overloaded Zen 4 host, relative to the code before:

| | AVX2 | AVX-512 |
|---|---|---|
| 128, cold data | 0.99 | 0.94 |
| 256 | 1.00 | 0.98 |

A frame of 256 x 256 needs at least 77 vector operations for each pixel's two split-radix transforms with fused multiply-adds, and 24 pointwise ones. At Zen 4's 32 lanes a cycle that is 57 us, against 134 to 235 us on the test machines.
FFTW's time is no bound: the AVX-512 kernel takes half of it.
