# Tasks started on a gang's GPU, and ranks shared one GPU

Found by the tester of scheduling.

- A reused executor kept the `CUDA_VISIBLE_DEVICES` of its first task. It is now discarded if its slot's share of the unrequested GPUs has changed,
  which costs one process start.
- A rank's GPU was its first slot modulo the GPU count, so ranks of 4 cores on 4 GPUs all got device 0. The GPUs are now divided among the
  ranks that fit on the worker.

Tests: `test_later_task_avoids_the_gpu_of_a_gang` and `test_ranks_with_several_cores_use_all_gpus`.
