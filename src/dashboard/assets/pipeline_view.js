// A detector pipeline's scans, from the attributes of their streams (docs/formats/stored-scan.md).

import {fetchJson} from "./api.js";
import {
  createDefinitionList, createElement, createSection, createStateLabel, createTable, formatDuration, formatNumber,
} from "./dom.js";
import {loadPreviewCanvas} from "./figures.js";

const JOB_NAME_PREFIX = "pipeline ";
const MAXIMUM_SCAN_COUNT = 50;

// The preview of the phase, or null, of each job that has ended. It no longer changes.
const finalPreviews = new Map();

/** Returns null unless `job` runs a pipeline's services. */
export function createPipelineLink(job) {
  if (!job.name.startsWith(JOB_NAME_PREFIX)) return null;
  const pipeline = job.name.slice(JOB_NAME_PREFIX.length);
  return createElement("a", {href: `#${new URLSearchParams({pipeline})}`}, `Scans of ${pipeline}`);
}

/** Gives the order of `pipeline status`. Streams are created concurrently, so their creation_time does not. */
function compareArrival(first, second) {
  const getStartTime = (scan) => scan.start_time || scan.creation_time;
  // `sources` is a list of [gateway ID, source]. The messages of one read from a socket have the same time.
  const getSequenceNumber = (scan) => scan.sources?.[0]?.[1].first_sequence_number ?? 0;
  return getStartTime(first) - getStartTime(second) || getSequenceNumber(first) - getSequenceNumber(second);
}

async function listScans(pipelineName) {
  const streams = [];
  let firstName = "";
  do {
    const page = await fetchJson(`streams?${new URLSearchParams({prefix: `${pipelineName}/`, first: firstName})}`);
    streams.push(...page.streams);
    firstName = page.next_name;
  } while (firstName !== "");
  const scans = streams.flatMap(({attributes, ...stream}) => {
    const key = Object.keys(attributes).filter((name) => name.startsWith("status/")).sort().at(-1);
    return key ? [{...JSON.parse(attributes[key]), ...stream}] : [];
  });
  return scans.sort((first, second) => compareArrival(second, first)).slice(0, MAXIMUM_SCAN_COUNT);
}

function getScanState(scan) {
  const hasJob = scan["job_id.value"] > 0;
  if (!scan.is_finished && !scan.seal_time) return "receiving";
  if (!scan.is_finished) return hasJob ? "reconstructing" : "queued";
  if (scan.error) return "failed";
  return hasJob ? "succeeded" : "stored";
}

async function findPreview(jobId) {
  if (finalPreviews.has(jobId)) return finalPreviews.get(jobId);
  const job = await fetchJson(`jobs/${jobId}`);
  const phase = job.stages.at(-1).previews.find(({name}) => name === "phase");
  const preview = phase ? {...phase, stageIndex: job.stages.length - 1} : null;
  if (job.end_time) finalPreviews.set(jobId, preview);
  return preview;
}

/** Returns null if the leader no longer has the job or its preview. */
async function loadPicture(jobId) {
  try {
    const preview = await findPreview(jobId);
    return preview && await loadPreviewCanvas(jobId, preview.stageIndex, preview);
  } catch (error) {
    if (error.status !== 404) throw error;
    finalPreviews.set(jobId, null);
    return null;
  }
}

function countMissingFrames(scan) {
  if (scan.result?.is_delivered) return scan.result.frame_counts.missing;
  // record_count belongs to the stream of version 1.
  if (!scan.seal_time || !scan.announced_frame_count || scan.version > 1) return null;
  return Math.max(0, scan.announced_frame_count - scan.record_count);
}

async function loadScanRow(scan) {
  const jobId = scan["job_id.value"];
  const result = scan.result?.is_delivered ? scan.result : null;
  const missingCount = countMissingFrames(scan);
  const warnings = (result ?? scan).warnings ?? [];
  return [
    jobId > 0 ? createElement("a", {href: `#job=${jobId}`}, scan.name) : scan.name,
    createStateLabel(getScanState(scan)),
    jobId > 0 && await loadPicture(jobId),
    formatNumber(result ? result.frame_counts.expected - missingCount : scan.record_count),
    missingCount !== null && createElement("span", {class: missingCount > 0 ? "failure" : ""}, missingCount),
    result?.scan_to_result_seconds > 0 && formatDuration(result.scan_to_result_seconds),
    [Boolean(scan.error) && createElement("div", {class: "failure"}, scan.error),
     warnings.map((warning) => createElement("div", {class: "warning"}, warning))],
  ];
}

export async function loadPipelineView(pipelineName) {
  const scans = await listScans(pipelineName);
  const rows = [];
  for (const scan of scans) rows.push(await loadScanRow(scan));
  const states = scans.map(getScanState);
  const counts = [...new Set(states)].sort().map((state) => [state, states.filter((other) => other === state).length]);
  const headings = ["Scan", "State", "Phase", "Frames", "Missing", "Time to result", "Problems"];
  return [
    createElement("section", {}, createElement("h1", {}, `Pipeline ${pipelineName}`), createDefinitionList(counts)),
    createSection("Newest scans", createTable(headings, rows, "The pipeline has no scans that you may read.")),
  ];
}
