# Queued jobs exhausted the memory of every coordinator

## How it showed

The crash tester queued jobs of a million tasks each. With 1 GiB, all coordinators aborted at the eleventh.

## Cause

Tasks of a job and jobs of the cluster were limited, but not their product.

## Fix

All active jobs together may have 8,000,000 tasks and 512 MiB of records and input manifests. A job may take half of
what remains, so large jobs cannot lock out small ones.

## Cost

Such submissions are refused with `resource_exhausted`. A stream counts with the segments that it has at the submission.

## Tests

`JobLimitsTest.RefusesLargeJobsBeyondTheClustersTaskLimitAndAcceptsSmallOnes`.
