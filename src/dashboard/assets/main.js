// Selects the view from the URL's fragment, and refreshes it.

import {openNewLeader, storeAccessToken, updateCoordinatorAddresses} from "./api.js";
import {formatDuration, updateChildren} from "./dom.js";
import {loadJobView} from "./job_view.js";
import {loadOverview} from "./overview.js";
import {loadPipelineView} from "./pipeline_view.js";

const REFRESH_INTERVAL_MILLISECONDS = 1000;

const displayedView = {fragment: null, updateTime: 0};

function loadView(parameters) {
  const jobId = parameters.get("job");
  if (jobId !== null && !/^\d{1,15}$/.test(jobId)) throw new Error(`"${jobId}" is not a job ID`);
  if (jobId !== null) return loadJobView(Number(jobId));
  return parameters.has("pipeline") ? loadPipelineView(parameters.get("pipeline")) : loadOverview();
}

function showError(text) {
  Object.assign(document.getElementById("error"), {textContent: text, hidden: text === ""});
  document.getElementById("view").classList.toggle("stale", text !== "");
}

async function refreshView() {
  storeAccessToken();
  const fragment = location.hash;
  const viewElement = document.getElementById("view");
  try {
    await updateCoordinatorAddresses();
    const sections = await loadView(new URLSearchParams(fragment.slice(1)));
    if (fragment !== location.hash) return;
    updateChildren(viewElement, sections);
    Object.assign(displayedView, {fragment, updateTime: Date.now()});
    showError("");
  } catch (error) {
    if (error.status === 503) openNewLeader();
    if (fragment !== location.hash) return;
    if (fragment === displayedView.fragment) {
      const age = formatDuration((Date.now() - displayedView.updateTime) / 1000);
      showError(`Not live: this data is ${age} old. Cause: ${error.message}`);
    } else {
      updateChildren(viewElement, []);
      displayedView.fragment = null;
      showError(`Cannot load the page: ${error.message}`);
    }
  }
}

async function refreshPeriodically() {
  if (!document.hidden) await refreshView();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLISECONDS);
}

addEventListener("hashchange", refreshView);
refreshPeriodically();
