# Step sizes, momentum and stale gradients

## Problem

The first rule (step 0.5 for object and probe, no momentum) only just met the limits: `image_error` 0.057 at the frame
density of `host` against 0.06, and the Siemens star was still improving after 300 rounds. A stale gradient would
also let an allreduce overlap the next round, but staleness limits the step.

## Options

300 rounds. "Star" is the error on the Siemens star with its probe; "3 modes" is the same with whole-pixel positions.
"Image" is `image_error` for 500 simulated frames on a 514 x 514 object. The probe gradient is one round old in every row.

| Rule | Star | 3 modes | Image |
|---|---|---|---|
| Object 0.5, probe 0.5 | 0.01252 | 0.00927 | 0.053 |
| Object 1 | 0.01250 | | 0.037 |
| Object 1, heavy ball on the probe (step 0.3; momentum 0.5, for 3 modes 0.7) | 0.01213 | 0.00885 | |
| Object 1 with heavy ball 0.8 (for 3 modes also on the probe) | | 0.019, rising | diverges |
| **Object 1; probe 0.35 directly and 0.1 through a velocity with momentum 0.95** | 0.01153 | 0.00875 | 0.036 |
| The same form for the object too (0.8, 0.2, momentum 0.9) | | 0.00874 | 0.024 |
| Object regularization 0.005 instead of 0.05 | | 0.00874 | |
| Stale object gradient; object 0.5, probe 0.5 | 0.01252 | | 0.053 |
| Stale object gradient with velocities (object 0.4, 0.05, 0.9; probe 0.25, 0.04, 0.95) | 0.01163 | | 0.038 |

The two data sets are limited by different things: the star by the probe, the simulation by the object's low spatial
frequencies. Doubling the object step did nothing for the star.

Heavy-ball momentum on the object looked fine for 30 rounds and then diverged. Object and probe both correct the same
residual, and the late probe step drives the object's lightly damped resonance. In a linear model of the two loops,
with curvatures up to 1.1, the oscillating roots stay below 0.94 if most of the step bypasses the velocity. The code uses
one velocity gain, 0.25 of the step, for both.

## Why the object gradient is not stale

`pipelined-rounds.md` reverses this decision.

A node's frames (128 or 256 pixels) are at least as large as the area of their positions (about 130 pixels), so almost no tile
is complete before the last frame. Only a stale gradient can overlap the region allreduce with computation. With both
gradients stale at step 0.5 the linear model has a root at 1.05, and the simulated error ended higher (0.00237 against 0.00230).
A stable rule with the same image quality needs the object's velocity, and a checkpoint would then hold three
object-sized arrays instead of one. On one host the cores are the limit, so overlap gains little there. Only its
convergence was tested, by delaying the sums in one process; it was not timed between machines.

## Weak probe modes

With three modes the star ended at 0.00806 against a goal of 0.008. Two things treated a weak mode like a strong one.

- Each mode's terms were rounded with the step for the whole residual, so the rounding noise grew with the mode count. The
  step is now divided by its square root.
- The error's curvature for a mode is its share of the intensity, so a mode with 5% converged many times more slowly. Its step
  is now multiplied by the square root of the intensity ratio, up to a limit.

| Rounding step | Limit of the factor | Star, 3 modes | Simulated 32 x 32, 3 modes: error, `image_error` | 128 x 128 |
|---|---|---|---|---|
| Old | 1 | 0.00806 | | |
| New | 1 | 0.00803 | 0.00236, 0.066 | 0.00215, 0.087 |
| New | 1.5 | 0.00799 | 0.00230, 0.061 | 0.00215, 0.085 |
| **New** | **2** | 0.00795 | 0.00227, 0.056 | 0.00215, 0.083 |
| New | 4 | 0.00793 | diverges | diverges |
| Old | 4 | 0.00796 | | |

I first chose 4 from the star alone, and a test on simulated data failed. Where a frame is dark, the residual is the whole
model, so every mode has curvature 1 there, and a step that is one round late must stay below about 0.8. That gives the limit of 2. The
star is the only measured far-field scan available, so the other checks are simulations, with 2, 3 and 8 modes. One got worse:
32 x 32 frames with 2 modes and `--momentum 0.9` already had bursts of the error up to 0.0026, and they now reach 0.0036.

The divergence also exposed a defect. A quickly changing probe recomputes the weights in every round, and with a preview's
allreduce pending for 25 rounds the job failed at the engine's limit of 64 operations. A preview is now awaited after 5 rounds.
