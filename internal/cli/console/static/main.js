// Polls the overview, renders each section from it, and marks the page while it is not current.

import { renderLatency, renderLoad } from "./charts.js";
import { renderFailovers, renderNotices, renderShards } from "./cluster.js";
import { formatTime, getElement, markCommands, updateChildren } from "./elements.js";
import { renderFlow, renderRanges } from "./grids.js";
import {
  describeLayouts, isMoveRunning, renderActions, renderProblems, renderStreams, renderSummary, renderVerifications,
} from "./move.js";
import { updateTooltip } from "./tooltip.js";

const pollIntervalMilliseconds = 2000;
// The server's own timeout is shorter, so that its reason arrives first.
const fetchTimeoutMilliseconds = 12000;
const maxDataAgeMilliseconds = 7000;

/** @type {Record<string, (overview: Overview, width: number) => (Node | string)[]>} */
const renderersByElementId = {
  move: (overview) => [describeLayouts(overview)],
  updated: ({ time }) => [`as of ${formatTime(time)}`],
  next: ({ status }) => markCommands(`Next: ${status.next_step}`),
  notices: renderNotices,
  shards: renderShards,
  failovers: renderFailovers,
  summary: renderSummary,
  blocked: renderProblems,
  ranges: renderRanges,
  flow: renderFlow,
  load: renderLoad,
  latency: renderLatency,
  streams: renderStreams,
  verifications: renderVerifications,
  actions: renderActions,
};

// dataTime is when the shown data was requested. Unlike performance.now, Date.now advances while the machine is suspended.
let dataTime = Date.now();
let failureText = "";
let title = "pgrekey";

/** @param {Overview} overview */
function renderOverview(overview) {
  const hasOutage = overview.cluster.notices.some((notice) => notice.is_outage);
  title = ["pgrekey", hasOutage && "outage", isMoveRunning(overview.status) && overview.status.phase].filter(Boolean).join(": ");
  document.body.classList.toggle("has-move", isMoveRunning(overview.status));
  for (const [id, render] of Object.entries(renderersByElementId)) {
    const element = getElement(id);
    const isOmitted = element.closest(".needs-move") !== null && !isMoveRunning(overview.status);
    updateChildren(element, isOmitted ? [] : render(overview, element.clientWidth));
  }
  updateTooltip();
}

// It depends on the data's age, so it also marks the page while a request is stalled.
function renderFreshness() {
  const reason = failureText || (Date.now() - dataTime > maxDataAgeMilliseconds ? "It is waiting for an answer." : "");
  updateChildren(getElement("error"), reason === "" ? [] : markCommands(`This page is not current. ${reason}`));
  document.body.classList.toggle("stale", reason !== "");
  document.title = reason === "" ? title : "pgrekey: not current";
}

/** @returns {Promise<Overview | string>} the overview, or the reason that there is none */
async function fetchOverview() {
  try {
    const response = await fetch("overview.json", { signal: AbortSignal.timeout(fetchTimeoutMilliseconds) });
    return await (response.ok ? response.json() : response.text());
  } catch {
    return "Check that `pgrekey console` is still running.";
  }
}

async function pollOverview() {
  const requestTime = Date.now();
  const result = await fetchOverview();
  setTimeout(pollOverview, pollIntervalMilliseconds);
  failureText = typeof result === "string" ? result.trim() : "";
  if (typeof result !== "string") {
    renderOverview(result);
    dataTime = requestTime;
    window.onresize = () => renderOverview(result);
  }
  renderFreshness();
}

setInterval(renderFreshness, 500);
document.addEventListener("visibilitychange", renderFreshness); // The timers of a hidden tab can be a minute late.
pollOverview();
