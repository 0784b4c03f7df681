# A gateway that was cut off at `pipeline stop` took half of the next pipeline's frames

**Found by** the beamline tester.

**Cause.** A gateway that is cut off never learns of the stop, and must keep capturing. Three things let another pipeline start beside it:

- `has_closed_sockets` counted an unreachable gateway as closed.
- The claim ended with the gateway stage, which succeeds without an instance whose worker was lost before the stop.
- A standby that is cut off takes over without a report. Its last report says that it holds nothing, so the whole job ended.

**Fix.** A socket stays claimed until each gateway has reported its close or has ended on a live worker, and the job runs until each gateway has stopped. The
refusal names the worker. Another user cannot read the reports, and is refused while the controller's metric `gateways` is positive.

A stop message in the gateways' UDP heartbeats was not built. It does not reach a gateway that is also cut from its peer, so the refusal is needed anyway.

**Cost.** The cluster cannot tell a machine that is off from one that is cut off. After a gateway's machine fails, a pipeline with another name needs one
`job cancel`, or waits for up to an hour. A pipeline with the same name starts at once, because it gets that gateway's frames later.

**Test.** `test_unreachable_gateway_of_a_stopped_pipeline_keeps_its_claim`.
