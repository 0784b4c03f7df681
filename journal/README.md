# Journal

Each file in `decisions/` records one design decision: the problem, the options with their measurements, what failed, and the choice.
A *superseded* decision describes a mechanism that the product no longer has.

## The main job

- [Baseline](decisions/baseline.md): current
- [Where the time of a scan goes](decisions/scan-to-image.md): current
- [What running the scan on separate machines showed](decisions/facility-runs.md): current
- [The work between the last frame and the first round, and after the last round](decisions/scan-tail.md): partly superseded by the [warm start](decisions/warm-start.md)
- [Ten consecutive scans](decisions/consecutive-scans.md): current
- [What the correctness fixes cost](decisions/cost-of-correctness-fixes.md): current
- [Where a gang's timeline is kept](decisions/timeline.md): current
- [Where the main job's time goes at 9bbc7da](decisions/time-at-9bbc7da.md): current
- [Slow machines on one host](decisions/pinned-benchmark.md): current
- [Explaining a job's time](decisions/explain.md): current
- [The main job on 100 machines](decisions/hundred-machines.md): current
- [The solver starts during the scan](decisions/warm-start.md): current
- [A sliding window as a sequence of small reconstructions](decisions/live-schedule.md): current
- [Where one host spends its cycles](decisions/host-profile.md): current

## Rounds

- [The cost of a round](decisions/solver-round.md): its barriers between ranks are superseded by [shared frames](decisions/shared-frames.md)
- [Pipelined rounds](decisions/pipelined-rounds.md): current; several modes are now pipelined too
- [What the engine offers to pipelined solvers](decisions/pipelining-interface.md): current
- [Frame shares that follow each machine's speed](decisions/frame-shares.md): its bisection is current; the borders are superseded by [shared frames](decisions/shared-frames.md)
- [Passing frames to a neighbour within a round](decisions/frame-offloading.md): superseded by [shared frames](decisions/shared-frames.md)
- [Step sizes, momentum and stale gradients](decisions/solver-step-rule.md): current
- [Fewer bytes per round](decisions/integer-packing.md): current
- [Shared frames](decisions/shared-frames.md): current
- [Shared frames on separate machines](decisions/shared-frames-on-machines.md): current
- [Sums whose contributors and owners change](decisions/counted-sums.md): current
- [Who computes an item: prediction and handoffs](decisions/work-balancing.md): current
- [What the rounds wait for on 100 machines](decisions/waits-on-machines.md): current
- [Joining, lagging and detached nodes](decisions/detachment.md): current
- [The solver's recovery from memory](decisions/recovery-from-memory.md): current
- [Cross-checks](decisions/cross-checks.md): current

## Frame kernel and model

- [The frame kernel](decisions/solver-kernel.md): current; subpixel positions are superseded by [interpolation](decisions/solver-interpolation.md)
- [g++ 12 miscompiles a spilled AVX-512 mask](decisions/mask-spill-miscompilation.md): current
- [Sub-pixel and refined positions](decisions/solver-positions.md): its design is superseded by [interpolation](decisions/solver-interpolation.md)
- [Selecting the probe, the modes and the positions](decisions/solver-model-selection.md): current
- [Searching the defocus](decisions/solver-defocus-search.md): current
- [Recognizing a poor fit](decisions/solver-fit-diagnosis.md): current
- [Excluding pixels and frames by the statistics of the scan](decisions/outlier-screening.md): current
- [Interpolating the object instead of shifting the probe](decisions/solver-interpolation.md): current
- [Fitting each frame's exposure](decisions/solver-exposure.md): current
- [The cost of trials, and scales that they do not decide](decisions/solver-trial-cost.md): current

## Collectives

- [All-to-all at 3,200 ranks and under skew](decisions/all-to-all.md): current
- [Profiles of the collectives that were slower than Open MPI](decisions/collective-profiles.md): current
- [Which thread executes a collective, and how it waits](decisions/collective-progress.md): current
- [Schedules between nodes](decisions/collective-schedules.md): current
- [Collectives within a node](decisions/collectives-within-a-node.md): current
- [Dense allreduce between machines](decisions/dense-allreduce-between-machines.md): current
- [The CPU time of a round's collectives](decisions/node-allreduce-messages.md): current for node allreduce, which the solver's rounds no longer use
- [Which node sums a shared tile](decisions/region-owners.md): current for region allreduce, which the solver's rounds no longer use
- [Sub-communicators](decisions/sub-communicators.md): current

## Gangs and failure detection

- [How ranks learn their peers' endpoints](decisions/endpoint-exchange.md): current
- [Opening connections before they are needed](decisions/prepared-connections.md): superseded by the [warm start](decisions/warm-start.md), except for the client's connections
- [Ranks that hang in their own code](decisions/blocked-ranks.md): current
- [Heartbeat timeouts between workers](decisions/heartbeat-timeouts.md): current
- [One link monitor per worker](decisions/link-monitor.md): current
- [Distinguishing a cut from a slow peer](decisions/path-probes.md): current
- [One table of worker health](decisions/worker-health.md): current
- [Gangs that read an open stream](decisions/open-streams.md): current; overtaking is superseded by [preemption](decisions/accounts-and-preemption.md)
- [The list of nodes travels down the tree](decisions/launch-over-the-tree.md): current
- [Fencing a gang before its worker is lost](decisions/early-fencing.md): current
- [Reports of defective nodes](decisions/defective-nodes.md): current

## Workers and the runtime

- [How a worker creates processes](decisions/process-launch.md): current
- [What a rank does itself, and what its worker does](decisions/runtime-and-worker.md): current
- [Reusing a gang's input after an abort](decisions/input-reuse.md): superseded by [retained memory](decisions/retained-memory.md)
- [The files of a checkpoint](decisions/checkpoint-files.md): current
- [Output that precedes a checkpoint](decisions/checkpointed-output.md): current
- [Isolation of jobs](decisions/job-isolation.md): current
- [Cores, GPUs and memory for each rank](decisions/rank-resources.md): current
- [Retained memory](decisions/retained-memory.md): current
- [The engine owns the loop over rounds](decisions/round-loop.md): current
- [A version for the runtime protocol](decisions/runtime-protocol-version.md): current
- [Warm templates](decisions/warm-templates.md): current

## Python, MPI and users' programs

- [Starting MPI programs as fast as mpirun](decisions/mpi-launch.md): current
- [Python records keep their values](decisions/python-record-copies.md): current
- [Shuffling Python objects through a C++ engine](decisions/python-shuffle.md): current
- [Users' Python, libraries and distributions](decisions/user-environments.md): current
- [Users' Python solvers and filters](decisions/user-solvers.md): current
- [Which mistakes are refused](decisions/user-mistakes.md): current
- [MPI and torch.distributed in forked ranks](decisions/one-kind-of-rank.md): current
- [The state of iterate_rounds in Python, and what remains of the guesses](decisions/python-round-loop.md): current
- [Lockstep's collectives under unmodified MPI programs](decisions/mpi-interposer.md): current
- [The backend of torch.distributed, and tensors](decisions/torch-backend.md): current

## Coordinator and scheduling

- [Backfilling gangs without run-time estimates](decisions/gang-backfill.md): current
- [Tasks that every scan evicts](decisions/repeated-evictions.md): current
- [Collapse of the control plane at 1,400 workers](decisions/overload-collapse.md): current
- [Services that keep data on their worker](decisions/stateful-services.md): current
- [Guarding the start of etcd members](decisions/etcd-guard.md): current
- [Detecting a rollback of etcd](decisions/rollback-detection.md): current
- [Bounding the leader's steps](decisions/bounded-steps.md): current
- [Where a shuffle's index is kept](decisions/shuffle-index.md): current
- [Accounts and preemption](decisions/accounts-and-preemption.md): current

## Storage

- [The read path of blocks](decisions/block-reads.md): current
- [The metadata of stored scans](decisions/dataset-compaction.md): its plan and failover figures are superseded by [paging](decisions/paged-datasets.md)
- [Paged datasets](decisions/paged-datasets.md): current
- [Rack-safe replica placement](decisions/replica-placement.md): current
- [Reporting lost and unreachable data](decisions/reporting-lost-data.md): current
- [Avoiding a silent replica holder](decisions/silent-replica-holders.md): current
- [Leaving a slow replica holder](decisions/slow-replica-holders.md): current

## Detector input and pipelines

- [Capturing one detector socket into a spool](decisions/detector-capture.md): current, except for the [time to live](decisions/detector-time-to-live.md)
- [Compressing and filtering frames at 2 GB/s](decisions/frame-compression.md): current
- [Rejecting frames without a threshold or a history](decisions/frame-filter.md): current
- [Finding the beam centre](decisions/beam-center.md): current
- [Reading HDF5 files safely and in parallel](decisions/file-input.md): current
- [Metadata, exports and ordinary files](decisions/scan-files.md): current
- [Keeping and pairing live positions](decisions/live-positions.md): its pairing is superseded by [one rule](decisions/one-pairing-rule.md)
- [One controller that routes the gateways' spools](decisions/pipeline-controller.md): current
- [Deciding that a series is complete](decisions/series-coordination.md): current
- [Pauses, failed gateways and the detector's time to live](decisions/detector-time-to-live.md): current
- [One rule for pairing live positions](decisions/one-pairing-rule.md): current
- [Writing result files: deadlines and threads](decisions/result-files.md): current
- [Archiving scans](decisions/archive.md): current
- [Reprocessing a range of scans](decisions/reprocessing.md): current

## Tests and audits

- [What the simulator finds](decisions/deterministic-simulation.md): current
- [The fault suite on real processes](decisions/fault-suite.md): current
- [Disk faults and size limits in the simulator and the fault suite](decisions/disk-faults-in-the-tests.md): current
- [Promise audit](decisions/promise-audit.md): current
- [Beamline audit](decisions/beamline-audit.md): current
- [Installing and operating Lockstep as a site would](decisions/deployment-trials.md): current
- [Review of tests that were changed with a fix](decisions/review-of-changed-tests.md): current
- [An independent test of shared frames](decisions/test-of-shared-frames.md): current
- [Independent test of the upgrade, open streams, retained memory, the round loop and warm templates](decisions/test-of-streams-and-upgrade.md): current
- [An independent test of the recovery, the live schedule, paging and accounts](decisions/test-of-recovery-paging-and-accounts.md): current

## Bugs

Each file has one bug: how it showed, its cause, the fix and its test. Text that refers to a bug by a number means the
file that had this number in its name; `git log --follow` shows it.

- [coordinator](bugs/coordinator/): jobs, scheduling and failover
- [etcd](bugs/etcd/): the metadata store, its backups and its repair
- [files](bugs/files/): scan files and their metadata
- [gangs](bugs/gangs/): launch, collectives and failure detection
- [operations](bugs/operations/): access, restores and upgrades
- [pipeline](bugs/pipeline/): gateways, spools, positions and the controller
- [python](bugs/python/): records, serialization and the client
- [solver](bugs/solver/): screening and geometry
- [storage](bugs/storage/): blocks, replicas and streams
- [tests](bugs/tests/): faults of the tests themselves
