# The backend of torch.distributed, and tensors

## Problem

PyTorch programs used Gloo, and a tensor could not be the output of a collective. [The figures](../../docs/performance/adapters.md) are those of the result.

## A Python ProcessGroup

A C++ backend would have to be compiled against each user's PyTorch. The Python class runs on 1.13 and 2.12, and an allreduce of 4 bytes takes 0.08 ms.

The first version returned a Python subclass of `Work` for each collective. DistributedDataParallel hung in its first backward pass on 1.13. The likely cause is that its C++ code keeps only the base object, whose `wait` never returns.
Collectives now block, and return a native `Work` with a completed future. Sends and receives, which only Python awaits, stay asynchronous.

That costs the overlap with the backward pass: with 64 MB of parameters the allreduce is 1.9 times as fast as Gloo's, but the step only 1.04 times.

| Way to overlap | Why not |
|---|---|
| A thread that runs the collectives | The program's own calls of `Gang`, such as a checkpoint, would race with it |
| Complete the futures in a callback at the end of the backward pass | A communication hook that waits for its future would deadlock |

A lock in the communicator, or a completion callback from its background thread, would allow it.

## DLPack

`numpy.from_dlpack` of NumPy 1 returns a read-only array and refuses bfloat16, so the extension reads the capsule itself. In a checkpoint, a contiguous tensor is pickled as that view. Saving 64 MB blocked the
rank for 55 to 63 ms instead of 99 to 113 ms, in three alternating runs; an array took 45 to 59 ms. Both are still copied twice, into the pickle and into the checkpoint. Pickle's out-of-band buffers could save the first copy.

No CUDA code exists. A tensor that is not in the CPU's memory is refused by the collectives.
