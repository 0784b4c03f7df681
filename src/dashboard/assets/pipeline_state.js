// Reads a detector pipeline's state and scans from the attributes of its streams, as `pipeline status` does
// (docs/formats/pipeline-protocol.md, docs/formats/stored-scan.md).

import {fetchJson} from "./api.js";

export async function listStreams(prefix, options = {}) {
  const streams = [];
  let firstName = "";
  do {
    const page = await fetchJson(`streams?${new URLSearchParams({prefix, first: firstName, ...options})}`);
    streams.push(...page.streams);
    firstName = page.next_name;
  } while (firstName !== "");
  return streams;
}

export function parseScans(streams) {
  return streams.flatMap(({attributes, ...stream}) => {
    const key = Object.keys(attributes).filter((name) => name.startsWith("status/")).sort().at(-1);
    return key ? [{...JSON.parse(attributes[key]), ...stream}] : [];
  });
}

/** A count that is not known yet is null. */
export function countFrames(scan) {
  if (scan.result?.is_delivered) {
    const {expected, used, missing} = scan.result.frame_counts;
    return {expected, used, stored: expected - missing, rejected: expected - missing - used, missing};
  }
  // record_count includes duplicates, and belongs to the stream of version 1.
  const stored = scan.distinct_frame_count || scan.record_count;
  const expected = scan.announced_frame_count || null;
  const isFinal = scan.is_finished && expected !== null;
  return {expected, stored, used: null, rejected: null, missing: isFinal ? Math.max(0, expected - stored) : null};
}

/** Returns null if the leader no longer has the job. */
export async function findJob(jobId) {
  try {
    return await fetchJson(`jobs/${jobId}`);
  } catch (error) {
    if (error.status !== 404) throw error;
    return null;
  }
}

function describeGateway(report, isReachable) {
  const subject = `the gateway on worker ${report.worker_id}`;
  const mayHoldMessages = report.is_capturing || report.frames.parts.length + report.positions.parts.length > 0;
  return {
    label: !report.has_stopped && `worker ${report.worker_id}: ${getGatewayState(report, isReachable)}`,
    errors: [
      isReachable && report.forwarding_error && `${subject} keeps frames in its spool: ${report.forwarding_error}`,
      report.malformed_message_count > 0 &&
        `${report.malformed_message_count} malformed detector messages: ${report.malformed_message_error}`,
    ],
    warnings: [
      !isReachable && mayHoldMessages && `${subject} is unreachable, and its spool may hold frames`,
      ...report.warnings.map((warning) => `${subject}: ${warning}`),
    ],
  };
}

function getGatewayState(report, isReachable) {
  if (!isReachable) return "unreachable";
  if (report.is_capturing) return report.is_connected ? "connected" : "connecting";
  return report.is_leaving ? "leaving" : "standby";
}

/** Returns null if the viewer can read no state of the pipeline. */
export async function loadPipelineState(pipelineName) {
  const streams = await listStreams(`${pipelineName}/control/`);
  const listRecords = (kind) => streams
    .filter(({name, attributes}) => name.startsWith(`${pipelineName}/control/${kind}`) && "record/1" in attributes)
    .map(({name, attributes}) => [name, attributes["record/1"]]);
  const controller = JSON.parse(listRecords("controller-").at(-1)?.[1] ?? "{}");
  const archiver = JSON.parse(listRecords("archiver")[0]?.[1] ?? "{}");
  const jobId = Math.max(parseInt(listRecords("command")[0]?.[1] ?? "0", 16), controller["job_id.value"] ?? 0);
  if (jobId === 0) return null;
  const job = await findJob(jobId);
  const isRunning = job !== null && !job.end_time;
  // Both forms of a gateway's ID are rounded to the same double.
  const gateways = listRecords("gateway-").map(([name, text]) => describeGateway(
    JSON.parse(text), !controller.unreachable_gateway_ids?.includes(Number(`0x${name.slice(-16)}`))));
  const errors = isRunning || controller.has_stopped ?
    [controller.error, ...gateways.flatMap((gateway) => gateway.errors)] : [job?.error];
  return {
    state: isRunning ? (controller.is_stopping ? "stopping" : "running") : "stopped",
    errors: errors.filter(Boolean),
    warnings: [...gateways.flatMap((gateway) => gateway.warnings), controller.warning, archiver.warning].filter(Boolean),
    gateways: isRunning ? gateways.map((gateway) => gateway.label).filter(Boolean) : [],
  };
}
