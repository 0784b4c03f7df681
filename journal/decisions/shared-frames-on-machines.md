# Shared frames on separate machines

## Question

On [`pinned`](pinned-benchmark.md), shared frames remove most of the waiting. But a node's region has grown from 1.1 to 1.8 times its own tiles, and each node now sends progress
notes to its peers. Loopback hides both the latency and the CPU time of a real network, and a round there takes four times as long. **Do the rounds still gain on four-core machines
with a round trip of 2 ms, and what do the holders cost when no machine is slow?**

The cost per node does not depend on the gang's size, so 25 gang machines answer it: `facility --scale 0.0625`, alternating with 9bbc7da on the same machines.
