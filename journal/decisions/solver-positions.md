# Sub-pixel and refined positions

## Problem

With three probe modes the Siemens star's error stopped at 0.00875 whatever the step rule. The goal was 0.008.
One Gauss-Newton step per frame in NumPy, with the converged object and probe fixed, lowered 0.00873 to 0.00854 with
the recorded fractions and to 0.00826 with corrected positions (0.25 pixels RMS). So the positions were the limit.

## Options

Three modes, 300 rounds. Times are CPU seconds of one process on a busy machine.

| Option | Error | Time |
|---|---|---|
| First step rule, whole pixels | 0.00927 | 16 |
| First step rule, sub-pixel | 0.00891 | 47 |
| Final step rule, whole pixels | 0.00875 | 17 |
| Refined from round 30 with step 1 | 0.00802 | 70 |
| Refined from round 20 with step 2 | 0.00802 | 61 |
| **The same with residual-relative quantization** (`integer-packing.md`) | 0.00806 | 61 |
| ... with probe momentum 0.975 or 0.985 | 0.00803 | |
| ... with added modes of 20% or 1% of the first mode instead of 5% | 0.00801, 0.00810 | |
| ... with object regularization 0.005 | 0.00806 | |

The last three rows are within 1% and would tune constants to one data set, so they were not adopted.

## Design

- The position gradient is the inner product of the probe's derivative with the frame's probe term, which the sub-pixel
  path already has. Refinement therefore adds no transform per frame.
- A frame's patch always starts at the floor of its current position, so the result file's model reproduces the reported
  error. Each node holds a margin of 4 pixels for that.
- The probe's preconditioner uses the uncorrected positions. The object's [follows the corrections](../bugs/solver/position-refinement-diverges.md).
- A checkpoint stores corrections by input record, not by rank, so it can be restored on another placement.
- Refinement costs about four times a whole-pixel round. It is the default only when the user asks for several modes.
