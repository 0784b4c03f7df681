// Selects the view from the URL's fragment, and refreshes it.

import {storeAccessToken} from "./api.js";
import {updateChildren} from "./dom.js";
import {loadJobView} from "./job_view.js";
import {loadOverview} from "./overview.js";

const REFRESH_INTERVAL_MILLISECONDS = 1000;

async function refreshView() {
  storeAccessToken();
  const fragment = location.hash;
  const jobId = new URLSearchParams(fragment.slice(1)).get("job");
  const errorElement = document.getElementById("error");
  try {
    const sections = await (jobId ? loadJobView(Number(jobId)) : loadOverview());
    if (fragment === location.hash) updateChildren(document.getElementById("view"), sections);
    errorElement.hidden = true;
  } catch (error) {
    errorElement.textContent = `Cannot update the page: ${error.message}`;
    errorElement.hidden = false;
  }
}

async function refreshPeriodically() {
  if (!document.hidden) await refreshView();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLISECONDS);
}

addEventListener("hashchange", refreshView);
refreshPeriodically();
