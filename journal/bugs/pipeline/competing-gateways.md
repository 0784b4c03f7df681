# A second gateway took half of every scan

**Found by** the operator, dashboard and capture testers. Another user's refused start, an administrator's update and a repeated `reconstruct` after a
killed one each left two readers on one PUSH socket. An administrator could not stop a user's pipeline.

**Cause.** The job was submitted before the name was claimed, an administrator's job could not see the owner's records, and nothing compared addresses.

**Fix.** The name is claimed first, a later error cancels the job, and an interrupted start stops the pipeline. An administrator's commands act as the owner. A start is
refused while another pipeline reads one of its PUSH sockets. The claim is the gateway stage's name: all users can read it, and it ends with the stage. A shared dataset would
outlive a cancelled job, and only its owner could delete it.

A killed `reconstruct` still leaves its pipeline, which stores and solves the next series and then ends. Stopping it on SIGHUP would truncate a series
when an SSH session drops.

**Cost.** A start lists the jobs twice. Two pipelines cannot use one loopback address on different machines.

**Open.** A worker that was down when its pipeline ended, and boots without a coordinator, restores the gateway, which takes half of the frames until the worker registers.
They stay in the old pipeline's spool or scans. That gateway sees exactly what the gateway of a running pipeline sees after a power cut, and
that one must capture, so no rule in the gateway can fix it: its only inputs are its disk, the detector and the silence of the cluster, and they are equal in both cases.
After `pipeline stop`, the [socket stays claimed](cut-off-gateway.md) for an hour, so this needs a `job cancel` or a longer outage. What remains to try is moving such frames to the pipeline that owned the socket at their arrival time.

The tester's script was run again. Its set-up with `pipeline stop` is now refused at the second `pipeline start`. With `job cancel` it still reaches the trigger: the new pipeline used 100 of
200 frames, with a cut link and with a paused coordinator, and the old spool held 75 kB. It used all 200 when the machine reached the cluster at its boot.

**Tests.** `test_detector_ownership.py`; `test_restored_gateway_of_an_ended_job_takes_no_frames` is an expected failure.
