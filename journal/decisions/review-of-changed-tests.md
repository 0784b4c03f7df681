# Review of tests that were changed with a fix

A test that is changed together with the code can hide a regression. A reviewer who wrote none of these changes compared each with its predecessor.

## Changes from bb3321a to 272e9be

| Test | Change | Verdict |
|---|---|---|
| `scan_geometry_test.cpp` | `basis_vectors` orient the frames, not the positions | Right, but **weaker**. Both of its cases now expect the same position, so nothing showed that `detector_orientation` overrides `basis_vectors`. It now checks the frames' orientation in both |
| `test_scan_files.py` | The frames are rotated instead of the translations | Right. By CXI's definition, rows along +x and columns along -y are the default frame after `rot90`. The old case expected an image in the detector's axes. Both compare with the reference image |
| `test_file_contents.py` | One expected failure became all eight orientations | Stricter: it also compares the image |
| `dataset_compactor_test.cpp` | A writer that precedes the holders gets a timeout instead of appending | Right: the old test expected that append to make the stream unreadable. Stricter, as it compares the records instead of asking for one location |
| `loopback_cluster.cpp` | A restore sets a generation instead of calling the recovery | Right: the coordinator does the same |
| `storage_catalog_test.cpp` | The loss is the stream's error again | Stricter: the original assertion |
| `test_model_scans.py` | Three expected failures pass; the rejected count is asserted | Stricter |
| `input_screening_test.cpp` | Frames have raster positions | Equal: the step is 0 in the existing tests |
| `test_released_cluster.py` | A failed job is no longer accepted | Stricter |
| `test_python_values.py` | More units, and three operations | Stricter. The old pair of units is among them |
| `test_resumed_output.py` | `yield_after_save` expects an error instead of all records | Right: the record cannot be recomputed without redoing an acknowledged round. The other cases only lost their expected failure |
| `test_service_completion.py` | A job runs before the crash, so that the success is durable | Narrower, but right. Nothing distinguishes a crash before that write from one before the instance's return, and the manual says so. A success that is only in memory still fails it |

## Changes from 272e9be to 93cb8b4

The reviewer's own changes, which [the weakened tests](../bugs/tests/weakened-tests.md) and [the disk faults](disk-faults-in-the-tests.md) describe, are not among these.

| Test | Change | Verdict |
|---|---|---|
| `worker_health_test.cpp` | An expected failure passes | Stricter, with a new case for the losses of a busy network |
| `test_hosted_gangs.py` | The expected failure has its own jobs | Stricter: three placements and the error's text. The exit of rank 0 beside other ranks is a new expected failure |
| `test_job_isolation.py` | A daemon gets the default timeout instead of 1 s | Right. The 1 s only kept the expected failure short, and without the fix the daemon never ends |
| `test_live_positions.py`, `test_scan_independence.py` | No wait after `pipeline update` | Stricter: the command must return after the handover |
| `test_spool_faults.py`, `job_program` | A set-up became a fixture; new modes | Equal for the existing cases |
| `beamline_model_test.cpp` | The warning about a late source expires only for a PandABox | Stricter: the old model still runs for a PandABox, and a new test forbids the expiry for a program. The checker has no new exemption |
| `beamline_model_test.cpp`, `test_stored_scan_safety.py` | Two expected failures pass | Stricter, with unchanged inputs |
| `test_frame_screening.py` | Its helpers take the positions | Equal: the default is the old value |
| `metadata_integrity_test.cpp` | A new test loses its witnesses together | Stricter: its first form also passed without the fix |

## Changes to the pipeline from 3c2677f to bafc00f

| Test | Change | Verdict |
|---|---|---|
| `test_positions_survive_the_gateway_and_the_controller` | The position streams are deleted with the scan, not after its result | Right, and as strict. The early deletion was the bug. It still compares the image and requires that no stream remains, and now counts the streams |
| `RepeatedSeriesWithAStartMessageLeavesAScanWithoutOne` | A start message without frames must be routed after 60.5 s instead of 1.5 s | Right, but **weaker** on that delay, which [made `reconstruct` fail](../bugs/pipeline/reconstruct-misses-delayed-start.md). The old limit contradicted the expected failure that the fix resolved. The cases with frames are unchanged |
| `test_cancellation_is_refused_during_a_series` | It replaces an expected failure that required `job cancel` to succeed and wait | Stricter on the data: all 100 frames must be stored, where the old test asked for a receiver. It accepts a refusal instead of a wait, and is **narrower** in time: it waits for the metric, so no test covers that lag of about 0.1 s |
| `test_new_job_finishes_the_scan_of_a_cancelled_one` | `job cancel --force` | Equal: the same cancellation during a series, and the same assertions |
| `test_spool_faults.py` | `job cancel --force` in the teardown | Equal: no assertion changed |
| `test_pipeline_page_agrees_with_the_status` | `job cancel --force` | Equal: it expects the same texts |

The tester of the core fixes judged the changed tests of a00809e (etcd members that share a corruption) and ba8695a (the checks of aborts and starts) at least as strict as their predecessors.

## The image test of c9d6206

`test_image_of_each_source_equals_the_fault_free_image` is stricter. It keeps its plans, sources and comparisons, and a fault after the gang's end no longer passes.
Its two `dense` faults no longer hit the input stages, which they did only by chance.

Its phase assertion could fail by chance, however. The harness had as few as 150 rounds for several commands, and one whole gang took only 1.9 s at a load of over 20.
The solver has no trigger that holds it. A trial whose fault came too late is therefore repeated with twice the rounds, up to 32 times the original number, while the fault
stays within the first 150. Each late trial's image is checked too, so a repetition hides no violation, and the assertion is unchanged.
With every first fault forced after the gang's end, all three plans hit their phase at 600 rounds, and all six images were right. No run was on an idle host.
A second reviewer read that change and found every check kept.

A reviewer also read three later changes. The [split test of restored streams](../bugs/tests/restored-stream-test-fails-by-chance.md) and the fixture of the scan versions' tests are as strict.
The expected failure for a PUB gateway's backlog is not quite: to save 30 s of CPU time, it has 250 scans with a limit of 100, and no longer 1,000 with the real limit.

## Changes from 9bbc7da to 54b4a58

`docs/guarantees.md` only gained promises. Tests that are not listed gained cases or followed a changed interface.

**A regression.** With a PandABox, the beamline model's seeds 222282 and 9000277 give a scan of 0.02 s another scan's positions. The pairing of 9bbc7da gives
no wrong positions for either, also with `has_pandabox`. Seed 222282 is a kept regression seed, and passed only because `seed % 3` made its source a JSON program. Both are now expected failures.

| Test | Verdict | Reason |
|---|---|---|
| `cause_checker.cpp`, `may_lack_reports` | Was weaker; narrowed | After any worker's failure, a coordinator's fault justified every abort of a gang with batched input. Now it justifies only a fence for lost input, [which is intended](open-streams.md) |
| `cause_checker.cpp`, preemption | Was weaker; narrowed | Any gang could be preempted. Now only one with batched input can. Nothing checks that its preemption was necessary |
| `scenario.cpp`, `job_generator.cpp` | Other workload | Stream jobs rose from 25% to 40% of the jobs, with the same seed count. Every earlier branch is still required |
| `beamline_model_test.cpp`, sources | Was weaker; restored | Several tests moved from a JSON source to a PandABox, or kept only JSON, whose short scans now always fail. The kept seeds, clock errors, late sources and long fault-free scans now run with both |
| `beamline_model_test.cpp`, `position_pairing_test.cpp`, `test_live_positions.py` | **Weaker**, as [the one rule](one-pairing-rule.md) requires | Many doubtful scans fail instead of succeeding with a warning. A result that used to be withdrawn now stays, and counts as undecidable. The case of an earlier series at another gateway was removed |
| `test_gateway.py`, `test_detector_ownership.py`, `test_stalled_connections.py`, `pipeline_link_trial.py` | Equal assertions, **narrower** | They set the former time to live of 1.3 s, so none of them has a takeover at the default of 10 s. A unit test checks the failed connection's share of 1/33 |
| `test_spool_faults.py` | Equal | The fault still lasts 4 s, and delays every sample beyond the tolerance |
| `test_resumed_output.py` | **Weaker**, as [required](python-round-loop.md) | Three programs that break the manual's rule for headers get an error instead of a correction. The case with another rank count is stricter |
| `test_uneven_gangs.py`, `test_hosted_gangs.py` | Equal | They reach the same state by a second kill and by `MPI_Init` |
| `test_early_release_runtime.py` | Removed with its code | [Such programs are refused](runtime-protocol-version.md), and a test checks the error |
| `test_replayed_gang.py` | **Weaker** | The replay remains, but no test checks that its second call gets unchanged captured values |
| `input_cache_test.cpp` | Equal | `retained_memory_test.cpp` has each case |
| `frame_kernel_test.cpp` | Was weaker; restored | `OmitsAnOutputWithoutChangingTheOthers` had lost the single mode. The tolerance for many modes is stricter |
| `test_error_decreases_with_a_small_beam_and_too_few_modes` | **Weaker**; bounded | The limit of 1.1 omits the change of model, where the error rises by a factor of 1.6 to 2.7. The last error is up to 1.27 times the least, and now has a limit of 1.4 |
| `FrameBalancerTest`, `frame_offloader_test.cpp` | Replaced with their mechanism; **looser** | `WorkBalancerTest` allows 12 reports instead of 8 to balance. After a slow report it allows 16 and 15% of a share, instead of 3 and 5% of a round |
| `test_frame_screening.py` | Stricter | An expected failure for a rejection became a comparison of images |
| `storage_catalog_test.cpp`, `storage_service_test.cpp` | Equal | One names the only remaining key, and the other still corrupts the first source |

With the narrowed checker, the simulator's seeds 1,000 to 6,999 have one violation, of a check that did not change. In seed 2670 the leader replaces a worker without a recent fault as a straggler,
for a packet loss of 1.2%, while other workers have faults. [It was a defect](../bugs/gangs/one-lossy-link-blames-its-reporter.md).

## Changes from f279343 to 9df23b5

| Test | Change | Verdict |
|---|---|---|
| `simulated_worker.cpp` | A slow link's queue always gives two workers a sign of life | **Weaker**: see below |
| `cause_checker.cpp` | A priority, a guarantee or a larger rank count justifies an abort | **Weaker**, as preemption requires. It checks the priorities. The other two reasons pass for any gang once any account exists, without a check of the guarantee or the gang's range |
| `slow_link_trial.py` | 99 rounds instead of 1,500, five times the bytes in each, and runs at 10, 3 and 1 Mbit/s until one detaches a node | **Weaker**. The workload changed after a timeout, two missed detachments passed, and the limit could precede the rounds. The reviewer restored the original, which passed 10 of 10 runs on 2 cores in 22 to 55 s, at a load of 26 to 39. It had timed out at a load of 250. Fewer rounds could end before the limit on an idle host |
| `memory_recovery_trial.py` | 99 rounds instead of 900, smaller frames, limited links | The same faults and assertions, but **narrower**: the trials after the rounds no longer follow a retry from memory |
| `replica_placement_test.cpp` | 3 and 8 times the sets for 100 and 404 workers; 3 substitutes instead of at least 7; a smaller span of two replicas | Right for [the new placement](replica-placement.md), with exact counts and a new bound on peers. **Narrower**: no test counts the 8 substitutes of up to 40 workers. The span of three replicas is unchanged |
| The two fence-timeout tests | Replaced by `EarlyFencingTest` | Stricter: 1.1 s to the retry instead of 1.5 s to the fence, default settings, racks, and closer pauses. A gang without a checkpoint is no longer fenced early, by design |
| `scenario.cpp`, `simulation_test.cpp`, the other models | Paging, accounts, retained buffers, and early fencing in all seeds | Stricter. The seed counts and timeouts are unchanged. New draws give each seed another history, so old seed numbers reproduce nothing |
| `reservation_test.cpp`, `rank_resources_test.cpp`, `test_scheduling.py` | The reservation has priority 1 | Right for the new rule, with the same assertions. A reservation no longer holds slots against its own priority. Two expected failures pass |
| `starvation_test.cpp` | Another user's gang starts on a reservation without input | Right for that rule. It adds that the reservation is first once it is ready, and **drops** the case of the same user's ready reservation |
| `open_input_property_test.cpp` | 1,000 more seeds with accounts | Stricter. The first 2,000 have the same draws, and allow no new preemption |
| `health_service_test.cpp` | Tasks wait instead of a gang | Right: that gang would now preempt |
| `worker_machine_test.cpp` | A gang's failure is kept until its job's release | Stricter in time. The assertion of `gang_released` after the registration is gone with that report |
| `failover_state_test.cpp` | An expected failure passes, with no resident datasets | Right, and it also checks a paged-out name after a failover |
| `record_writer_test.cpp`, `storage_catalog_test.cpp` | The unknown version is 3 | Equal: 2 now exists |
| `loopback_cluster.cpp` | `hang_disk` waits until the disk hangs | Stricter |
| `connection_preparer_test.cpp` | Deleted with its class | Right |
| `work_queue_test.cpp`, `solver_test.cpp` | Node 0 can be slow and detached; the fixture moved | Equal or stricter: the bits are still compared, and frames must still move |
| `standalone_gang.cpp`, `frame_division_test.cpp` | Batched input; no record index | Equal: that field no longer exists |
| `tail_divider_test.cpp` | Five segment ends within 2 ms instead of two exact ones | Right for the new division |
| `test_standing_pipeline.py` | It orders `slot_time` | Right: a loading attempt is allocated earlier by design |
| `test_busy_cluster.py`, `test_reconstruct_stream.py`, `pipeline_simulation_test.cpp`, `test_warm_templates.py`, `torch_backend.py` | An expected failure passes; more assertions and cases | Stricter |
| `message_merger_test.cpp`, `forward_model.py`, `model_selection_test.cpp`, `retained_memory_test.cpp` | New helper parameters; a moved header | Equal: the defaults are the old values |
| `test_released_cluster.py` | Data of 9bbc7da, and paging | Stricter. The snapshot omits the metadata digest, because it omits a secret key |

`pipeline_link_trial.py` and `test_blocked_scans.py` are unchanged. Every new test asserts something, some through helpers. The four new expected failures are strict.
There is no new kind of skip, but one more test needs network namespaces.

**The queue's sign of life.** It was added after seed 87 failed, together with a fix of the leader. That seed no longer reproduces the failure, and seeds 0 to 399 pass without the change.
In a directed case, the injector's slow link began together with a pause of 0.5 s on one node of a `CheckpointingGang`, at 40 phases 127 ms apart. With the change no gang aborted, and without it 17 did.
The model is right for a queue of replicas. It excludes a queue of data to a client or of foreign traffic, for which the guarantees also promised no abort. The assumption has since been removed, with [that bug](../bugs/gangs/early-fence-with-a-pause-and-a-queue.md).

**Stored formats.** The snapshots of all three releases contain pooled files, and their datasets are paged out and read after a restart. A pooled header of version 2 also has a unit test. These gaps remain:

- The solver's parameter record has three more fields, and its input and checkpoint have changed, but their version byte is still 1. The decoder requires the new fields.
  No snapshot has an unfinished reconstruction. The upgrade step says to let them finish, and no test checks the error otherwise. Stored scans and results are tested.
- No snapshot has a Python solver's checkpoint (`SolverState`, unchanged in this range).
- The leader of a release never wrote paged outputs, so only the old unpaged output is read. No test runs an old coordinator against records of version 2 to check its refusal.
