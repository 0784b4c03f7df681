// A detector pipeline's state and scans.

import {fetchJson} from "./api.js";
import {
  createDefinitionList, createElement, createSection, createStateLabel, createTable, formatDuration, formatNumber,
} from "./dom.js";
import {loadPreviewCanvas} from "./figures.js";
import {countFrames, findJob, listStreams, loadPipelineState, parseScans} from "./pipeline_state.js";

const JOB_NAME_PREFIX = "pipeline ";
const MAXIMUM_SCAN_COUNT = 50;
// The server's long listing has at least this many scans.
const MAXIMUM_COUNTED_SCAN_COUNT = 4000;
const TOTALS_LIFETIME_MILLISECONDS = 10000;

// The state of each scan of one pipeline, by name, from the latest long listing.
const totals = {pipelineName: null, expirationTime: 0, states: new Map()};

// The preview of the phase, or null, of each job that has ended. It no longer changes.
const finalPreviews = new Map();
// By job ID, whether the job runs a pipeline's services.
const verifiedJobs = new Map();

/** Any user can give a job a pipeline's name. */
function isPipelineJob(job) {
  return job.name.startsWith(JOB_NAME_PREFIX) &&
    job.stages.some(({kind, name}) => kind === "service" && name === "control");
}

/** Returns the latest job of each user's pipelines. `jobs` need no stages. */
export async function listPipelineJobs(jobs) {
  const candidates = jobs.filter(({name}) => name.startsWith(JOB_NAME_PREFIX));
  for (const {job_id} of candidates.filter(({job_id}) => !verifiedJobs.has(job_id))) {
    const job = await findJob(job_id);
    verifiedJobs.set(job_id, job !== null && isPipelineJob(job));
  }
  const pipelineJobs = candidates.filter(({job_id}) => verifiedJobs.get(job_id));
  return [...new Map(pipelineJobs.map((job) => [JSON.stringify([job.name, job.user]), job])).values()];
}

function createLinkToPipeline(pipeline) {
  return createElement("a", {href: `#${new URLSearchParams({pipeline})}`}, `Scans of ${pipeline}`);
}

function listScanWarnings(scan) {
  const result = scan.result?.is_delivered ? scan.result : null;
  const {expected, stored, missing} = countFrames(scan);
  return [
    ...(result ?? scan).warnings ?? [],
    result?.provisional_warning,
    scan.blocked_reason,
    result?.file_error && `the pipeline retries its result file: ${result.file_error}`,
    !result && missing > 0 && `only ${stored} of ${expected} frames are stored`,
    !result && scan.is_provisional && scan.is_finished && "provisional: a gateway may hold further input",
  ].filter(Boolean);
}

/** Returns what the page of `job` shows about the pipeline's scan that it reconstructs, or null. */
export async function loadScanSummary(job) {
  const [, scanName, pipeline] = job.name.match(/^reconstruct (([^/]+)\/\d[^/]*)/) ?? [];
  if (!scanName) return null;
  const {streams} = await fetchJson(`streams?${new URLSearchParams({prefix: scanName})}`);
  const [scan] = parseScans(streams.filter(({name}) => name === scanName));
  if (scan?.["job_id.value"] !== job.job_id) return null;
  const {expected, missing} = countFrames(scan);
  const counts = [["Expected frames", expected], ["Missing frames", missing]]
    .flatMap(([term, count]) => count === null ? [] : [[term, formatNumber(count)]]);
  return {counts, warnings: listScanWarnings(scan), link: createLinkToPipeline(pipeline)};
}

/** Returns null unless `job` runs a pipeline's services. */
export function createPipelineLink(job) {
  if (!(verifiedJobs.get(job.job_id) ?? isPipelineJob(job))) return null;
  return createLinkToPipeline(job.name.slice(JOB_NAME_PREFIX.length));
}

/** Gives the order of `pipeline status`. Streams are created concurrently, so their creation_time does not. */
function compareArrival(first, second) {
  const getStartTime = (scan) => scan.start_time || scan.creation_time;
  // `sources` is a list of [gateway ID, source]. The messages of one read from a socket have the same time.
  const getSequenceNumber = (scan) => scan.sources?.[0]?.[1].first_sequence_number ?? 0;
  return getStartTime(first) - getStartTime(second) || getSequenceNumber(first) - getSequenceNumber(second);
}

function getScanState(scan) {
  const hasJob = scan["job_id.value"] > 0;
  if (!scan.is_finished && !scan.seal_time) return "receiving";
  if (!scan.is_finished) return hasJob ? "reconstructing" : "queued";
  if (scan.error) return "failed";
  if (!hasJob) return "stored";
  return scan.result?.file_error ? "solved" : "succeeded";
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

async function loadScanRow(scan) {
  const jobId = scan["job_id.value"];
  const result = scan.result?.is_delivered ? scan.result : null;
  const {expected, stored, used, rejected, missing} = countFrames(scan);
  const warnings = listScanWarnings(scan);
  return [
    jobId > 0 ? createElement("a", {href: `#job=${jobId}`}, scan.name) : scan.name,
    createStateLabel(getScanState(scan)),
    jobId > 0 && await loadPicture(jobId),
    expected !== null && formatNumber(expected),
    formatNumber(stored),
    used !== null && formatNumber(used),
    rejected !== null && formatNumber(rejected),
    missing !== null && createElement("span", {class: missing > 0 ? "failure" : ""}, missing),
    result?.scan_to_result_seconds > 0 && formatDuration(result.scan_to_result_seconds),
    [Boolean(scan.error) && createElement("div", {class: "failure"}, scan.error),
     warnings.map((warning) => createElement("div", {class: "warning"}, warning))],
  ];
}

/** Returns the definitions with the number of scans in each state. `newestScans` are more recent. */
async function countScans(pipelineName, newestScans) {
  if (totals.pipelineName !== pipelineName || Date.now() > totals.expirationTime) {
    const scans = parseScans(await listStreams(`${pipelineName}/`, {many: 1})).sort(compareArrival);
    const states = new Map(scans.slice(-MAXIMUM_COUNTED_SCAN_COUNT).map((scan) => [scan.name, getScanState(scan)]));
    Object.assign(totals, {pipelineName, states, expirationTime: Date.now() + TOTALS_LIFETIME_MILLISECONDS});
  }
  for (const scan of newestScans) totals.states.set(scan.name, getScanState(scan));
  const states = [...totals.states.values()];
  const counts = [...new Set(states)].sort().map((state) => [state, states.filter((other) => other === state).length]);
  const isTruncated = states.length >= MAXIMUM_COUNTED_SCAN_COUNT;
  return [[isTruncated ? "Newest scans counted" : "Scans", formatNumber(states.length)], ...counts];
}

export async function loadPipelineView(pipelineName) {
  const pipeline = await loadPipelineState(pipelineName);
  const scans = parseScans(await listStreams(`${pipelineName}/`))
    .sort((first, second) => compareArrival(second, first));
  const rows = [];
  for (const scan of scans.slice(0, MAXIMUM_SCAN_COUNT)) rows.push(await loadScanRow(scan));
  const definitions = await countScans(pipelineName, scans);
  if (pipeline?.gateways.length > 0) definitions.unshift(["Gateways", pipeline.gateways.join(", ")]);
  if (pipeline) definitions.unshift(["State", createStateLabel(pipeline.state)]);
  const headings = [
    "Scan", "State", "Phase", "Expected", "Frames", "Used", "Rejected", "Missing", "Time to result", "Problems",
  ];
  const emptyText = pipeline ? "No scan has arrived yet." : "No pipeline has this name, or you may not read it.";
  return [
    createElement("section", {}, createElement("h1", {}, `Pipeline ${pipelineName}`),
      createDefinitionList(definitions),
      (pipeline?.errors ?? []).map((error) => createElement("p", {class: "failure"}, error)),
      (pipeline?.warnings ?? []).map((warning) => createElement("p", {class: "warning"}, warning))),
    createSection("Newest scans", createTable(headings, rows, emptyText)),
  ];
}
