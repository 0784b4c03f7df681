// One job's stages, attempts, live figures and logs.

import {fetchJson} from "./api.js";
import {
  createDefinitionList, createElement, createLegend, createSection, createStateLabel, createTable,
  formatDuration, formatNumber, formatPercentage,
} from "./dom.js";
import {createMetricPlot, loadPreview} from "./figures.js";
import {createPipelineLink, loadScanSummary} from "./pipeline_view.js";

const PLOTTED_METRIC_PATTERN = /(error|loss)$/;
const MAXIMUM_LOG_LINE_COUNT = 1000;
const WARNING_PATTERN = /^warning: (.+)$/gm;
const MAXIMUM_WARNING_COUNT = 10;

function createSummary(job, scan, warnings) {
  return createElement("section", {},
    createElement("h1", {}, `Job ${job.job_id}: ${job.name}`),
    createDefinitionList([
      ["State", createStateLabel(job.state)],
      ["User", job.user],
      ["Priority", job.priority],
      ["Slots", formatNumber(job.used_slot_count)],
      ["Duration", formatDuration((job.end_time || job.time) - job.submit_time)],
      ...scan?.counts ?? [],
    ]),
    scan?.link ?? createPipelineLink(job),
    warnings.map((warning) => createElement("p", {class: "warning"}, warning)),
    job.wait_reason && createElement("p", {}, job.wait_reason),
    job.error && createElement("pre", {class: "failure"}, job.error));
}

function describeStageProgress(stage) {
  if (stage.kind === "gang" && stage.state === "succeeded") return "output committed";
  if (stage.kind === "gang") return `round ${formatNumber(stage.acknowledged_round)} acknowledged`;
  return `${formatNumber(stage.succeeded_task_count)} succeeded, ${formatNumber(stage.retried_task_count)} retried`;
}

function createStageList(job) {
  const rows = job.stages.map((stage) => [
    stage.name, stage.kind, createStateLabel(stage.state), formatNumber(stage.process_count),
    describeStageProgress(stage), stage.wait_reason,
  ]);
  return createSection("Stages", createTable(["Stage", "Kind", "State", "Processes", "Progress", "Wait"], rows));
}

/** Returns [label, intervals] pairs. An interval is [state, start time, end time or 0]. */
function listTimelineRows(job, stage) {
  if (stage.attempts.length === 0) {
    return [[stage.name, stage.start_time ? [[stage.state, stage.start_time, stage.end_time]] : []]];
  }
  return stage.attempts.map((attempt) => [`${stage.name}, attempt ${attempt.attempt_number}`, [
    ...attempt.attempt_number === 1 ? [["waiting for input", job.submit_time, attempt.ready_time]] : [],
    ["waiting for slots", attempt.ready_time, attempt.allocation_time],
    [attempt.state, attempt.allocation_time, attempt.end_time],
    ["launching", attempt.allocation_time, attempt.allocation_time + attempt.wire_up_seconds],
  ]]);
}

function createTimeline(job) {
  const lastTime = job.end_time || job.time;
  const duration = lastTime - job.submit_time;
  const createBar = ([state, startTime, endTime]) => {
    const seconds = (endTime || lastTime) - startTime;
    return createElement("span", {
      "data-state": state,
      "title": `${state}: ${formatDuration(seconds)}`,
      "style": {
        left: formatPercentage(startTime - job.submit_time, duration),
        width: formatPercentage(seconds, duration),
      },
    });
  };
  const rows = job.stages.flatMap((stage) => listTimelineRows(job, stage)).map(([label, intervals]) =>
    [createElement("div", {}, label), createElement("div", {class: "track"}, intervals.map(createBar))]);
  const ticks = [0, 0.25, 0.5, 0.75, 1].map((part) => createElement("span", {}, formatDuration(part * duration)));
  const axis = [createElement("div"), createElement("div", {class: "axis"}, ticks)];
  return createSection("Timeline", createElement("div", {class: "timeline"}, rows, axis),
    createLegend(["waiting for input", "waiting for slots", "launching", "running", "fenced", "committed"]));
}

function createAttemptList(stage) {
  const rows = stage.attempts.map((attempt) => [
    attempt.attempt_number, createStateLabel(attempt.state), attempt.restored_round,
    attempt.wire_up_seconds > 0 && formatDuration(attempt.wire_up_seconds), attempt.failed_rank,
    attempt.failed_worker_id, [attempt.abort_reason, createElement("pre", {class: "muted"}, attempt.log_tail)],
  ]);
  const headings = ["Attempt", "State", "Restored round", "Wire-up", "Failed rank", "Worker", "Cause"];
  return createSection(`Attempts of ${stage.name}`, createTable(headings, rows));
}

async function loadLiveSection(job, stage, stageIndex) {
  const {completed_count, total_count, metrics} = stage.progress;
  const entries = Object.entries(metrics).map(([name, value]) => [name.replaceAll("_", " "), formatNumber(value)]);
  if (completed_count > 0 || total_count > 0) {
    const total = total_count > 0 ? ` / ${formatNumber(total_count)}` : "";
    entries.unshift(["completed", formatNumber(completed_count) + total]);
  }
  if (entries.length === 0 && stage.previews.length === 0) return null;
  const previews = await Promise.all(stage.previews.map((preview) => loadPreview(job.job_id, stageIndex, preview)));
  const plots = Object.keys(metrics).filter((name) => PLOTTED_METRIC_PATTERN.test(name))
    .map((name) => createMetricPlot(stage.history, name));
  return createSection(`Progress of ${stage.name}`, createDefinitionList(entries),
    createElement("div", {class: "figures"}, previews, plots));
}

function createLogChunk(job, chunk) {
  const isGapNotice = chunk.attempt_number === 0;
  if (isGapNotice) return [createElement("span", {class: "failure"}, chunk.text)];
  const prefix = `[${job.stages[chunk.stage_index]?.name} ${chunk.process_index}, attempt ${chunk.attempt_number}] `;
  return chunk.text.replace(/\n$/, "").split("\n").map((line) => [
    createElement("span", {class: chunk.is_standard_error ? "failure" : "muted"}, prefix), `${line}\n`]);
}

/** Returns the section, and the distinct warnings that the job has printed. */
async function loadLog(job) {
  try {
    const {chunks} = await fetchJson(`jobs/${job.job_id}/logs`);
    const lines = chunks.flatMap((chunk) => createLogChunk(job, chunk)).slice(-MAXIMUM_LOG_LINE_COUNT);
    const text = createElement("pre", {}, lines.length > 0 ? lines : "No output.");
    const warnings = chunks.filter((chunk) => chunk.is_standard_error)
      .flatMap((chunk) => [...chunk.text.matchAll(WARNING_PATTERN)].map((match) => match[1]));
    return {
      section: createSection("Logs", createElement("div", {class: "log"}, text)),
      warnings: [...new Set(warnings)].slice(-MAXIMUM_WARNING_COUNT),
    };
  } catch (error) {
    if (error.status !== 403) throw error;
    return {section: createSection("Logs", createElement("span", {class: "muted"}, error.message)), warnings: []};
  }
}

export async function loadJobView(jobId) {
  const job = await fetchJson(`jobs/${jobId}`);
  const liveSections = await Promise.all(job.stages.map((stage, index) => loadLiveSection(job, stage, index)));
  const [scan, log] = [await loadScanSummary(job), await loadLog(job)];
  return [
    createSummary(job, scan, scan?.warnings.length > 0 ? scan.warnings : log.warnings),
    ...liveSections.filter((section) => section !== null),
    createStageList(job),
    createTimeline(job),
    ...job.stages.filter((stage) => stage.attempts.length > 0).map(createAttemptList),
    log.section,
  ];
}
