# The main job on 100 machines

## First questions

[Shared frames](shared-frames-on-machines.md) have run on 25 machines only. One host cannot answer these:

1. Do the speed table, the probe's tree and the handoffs still work with 100 nodes, where slow machines are often neighbours and the trees are a level deeper?
2. With a real network stack, what uses the CPU time that is not spent in frames?
3. Does a [fence timeout](early-fencing.md#the-fence-timeout) of 1.25 s abort gangs without a fault, on machines that their hosts starve?
4. Where does the time of a recovery go before the solver uses retained memory?

`facility --scale 0.25` needs 100 gang machines, and is the smallest size at which the fault targets are defined.
