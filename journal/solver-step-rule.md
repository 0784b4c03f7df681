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

A node's frames (128 or 256 pixels) are at least as large as the area of their positions (about 130 pixels), so almost no tile
is complete before the last frame. Only a stale gradient can overlap the region allreduce with computation. With both
gradients stale at step 0.5 the linear model has a root at 1.05, and the simulated error ended higher (0.00237 against 0.00230).
A stable rule with the same image quality needs the object's velocity, and a checkpoint would then hold three
object-sized arrays instead of one. On one host the cores are the limit, so overlap gains little there. Only its
convergence was tested, by delaying the sums in one process; it was not timed between machines.
