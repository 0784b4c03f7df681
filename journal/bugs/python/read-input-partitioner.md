# `read_input` gave another rank's records

The gang tester found it: a second pass over the input ignored `map_gang`'s partitioner.

## Cause

Only the `records` argument used the partitioner.

## Fix

The `Gang` keeps the assigned partitions, and `read_input` opens those.

## Cost

None.

## Test

`test_read_input_follows_the_partitioner`.
