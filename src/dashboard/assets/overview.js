// The cluster's slots, workers, queue and jobs.

import {fetchJson} from "./api.js";
import {
  createDefinitionList, createElement, createLegend, createSection, createStateLabel, createTable,
  formatDuration, formatNumber, formatPercentage,
} from "./dom.js";
import {createPipelineLink, listPipelineJobs} from "./pipeline_view.js";

// Consecutive multiples of the golden angle are distant hues.
const HUE_STEP_DEGREES = 137.5;
const MINIMUM_SEGMENT_FRACTION = 0.03;
const MAXIMUM_ROW_COUNT = 200;

// Outlasts the input element, so that the filter returns with the page.
const filter = {text: ""};

function matchesFilter(job) {
  const text = filter.text.toLowerCase();
  return `${job.job_id} ${job.name} ${job.user} ${job.state}`.toLowerCase().includes(text);
}

function createJobLink(job) {
  return createElement("a", {href: `#job=${job.job_id}`}, `${job.job_id} ${job.name}`);
}

function createSummary({metrics, coordinator_count, replication_factor}) {
  const usedSlotCount = metrics.lockstep_slots - metrics.lockstep_free_slots;
  return createSection("Cluster", createDefinitionList([
    ["Live workers", `${formatNumber(metrics.lockstep_live_workers)} / ${formatNumber(metrics.lockstep_workers)}`],
    ["Used slots", `${formatNumber(usedSlotCount)} / ${formatNumber(metrics.lockstep_slots)}`],
    ["Active jobs", formatNumber(metrics.lockstep_active_jobs)],
    ["Coordinators", coordinator_count],
    ["Replication factor", replication_factor],
    ["Stored", `${(metrics.lockstep_storage_replica_bytes / 1e9).toFixed(2)} GB`],
    ["Unreadable blocks", formatNumber(metrics.lockstep_storage_unreadable_blocks)],
  ]));
}

function createPipelineList({pipelineJobs}) {
  const rows = pipelineJobs.map((job) => [createPipelineLink(job), job.user, createStateLabel(job.state)]);
  return createSection("Pipelines", createTable(["Pipeline", "User", "Job state"], rows, "No pipeline runs."));
}

function createAccountList({accounts}) {
  if (accounts.length === 0) return createElement("div", {});
  const formatSize = (sizeBytes) => sizeBytes === null ? "none" : `${(sizeBytes / 1e9).toFixed(2)} GB`;
  const rows = accounts.map((account) => [
    account.name, account.guaranteed_slot_count, account.used_slot_count, account.maximum_priority ?? "none",
    formatSize(account.storage_quota_bytes), formatSize(account.stored_bytes), account.users.join(", "),
  ]);
  const headings = ["Account", "Guaranteed slots", "Used slots", "Maximum priority", "Quota", "Stored", "Users"];
  return createSection("Accounts", createTable(headings, rows));
}

function createSlotBar({jobs, metrics}) {
  const getWidth = (slotCount) => formatPercentage(slotCount, metrics.lockstep_slots);
  const isLarge = (job) => job.used_slot_count >= MINIMUM_SEGMENT_FRACTION * metrics.lockstep_slots;
  const runningJobs = jobs.filter((job) => job.used_slot_count > 0);
  const segments = runningJobs.filter(isLarge).map((job) => createElement("a", {
    href: `#job=${job.job_id}`,
    title: `${job.job_id} ${job.name} (${job.user}): ${job.used_slot_count} slots`,
    style: {
      width: getWidth(job.used_slot_count),
      background: `hsl(${(job.job_id * HUE_STEP_DEGREES) % 360} 50% 40%)`,
    },
  }, `${job.job_id} ${job.name}`));
  const smallJobs = runningJobs.filter((job) => !isLarge(job));
  if (smallJobs.length > 0) {
    const slotCount = smallJobs.reduce((sum, job) => sum + job.used_slot_count, 0);
    const title = `${formatNumber(smallJobs.length)} smaller jobs: ${formatNumber(slotCount)} slots`;
    segments.push(createElement("a", {title, style: {width: getWidth(slotCount)}}, title));
  }
  return createSection("Slots by job", createElement("div", {class: "slots"}, segments));
}

function getDisplayedState(worker) {
  return worker.state === "live" && worker.health !== "healthy" ? worker.health : worker.state;
}

function createWorkerGrid({workers}) {
  const cells = workers.map((worker) => createElement("div", {
    "class": "worker",
    "data-state": getDisplayedState(worker),
    "title": `worker ${worker.worker_id} on ${worker.host}: ${worker.state}, ` +
             `${worker.free_slot_count} of ${worker.slot_count} slots free`,
  }, createElement("span", {
    style: {height: formatPercentage(worker.slot_count - worker.free_slot_count, worker.slot_count)},
  })));
  const states = new Set(workers.map(getDisplayedState));
  const findings = workers.filter((worker) => worker.health_reason).map((worker) =>
    createElement("p", {}, `Worker ${worker.worker_id} on ${worker.host} is ${worker.health}: ${worker.health_reason}`));
  return createSection(
    "Workers", createElement("div", {class: "workers"}, cells), createLegend([...states]), ...findings);
}

function createQueue({jobs, time}) {
  const rows = jobs.filter((job) => job.wait_reason)
    .sort((first, second) => second.priority - first.priority)
    .slice(0, MAXIMUM_ROW_COUNT)
    .map((job) => [createJobLink(job), job.user, job.priority, formatDuration(time - job.submit_time),
                   job.wait_reason]);
  return createSection("Queue", createTable(["Job", "User", "Priority", "Age", "Reason"], rows, "No job waits."));
}

function createJobList({jobs, time}) {
  filter.text = document.getElementById("filter")?.value ?? filter.text;
  const rows = jobs.filter(matchesFilter).slice(-MAXIMUM_ROW_COUNT).map((job) => [
    createJobLink(job), job.user, createStateLabel(job.state), job.used_slot_count,
    new Date(job.submit_time * 1000).toLocaleString(),
    formatDuration((job.end_time || time) - job.submit_time),
  ]).reverse();
  const headings = ["Job", "User", "State", "Slots", "Submitted", "Duration"];
  const title = rows.length < jobs.length ? `Jobs (${rows.length} of ${jobs.length})` : "Jobs";
  return createSection(title,
    createElement("input", {id: "filter", type: "search", value: filter.text, placeholder: "Filter by name, user or state"}),
    createTable(headings, rows, "No jobs."));
}

export async function loadOverview() {
  const overview = await fetchJson("overview");
  overview.pipelineJobs = await listPipelineJobs(overview.jobs);
  return [createSummary, createPipelineList, createAccountList, createSlotBar, createWorkerGrid, createQueue, createJobList]
    .map((createPart) => createPart(overview));
}
