// Polls the overview and renders each section from it.

import { renderLatency, renderLoad } from "./charts.js";
import { createElement, createTable, formatBytes, formatDateTime, formatNumber, formatSeconds, formatTime, getElement } from "./elements.js";
import { renderFlow, renderRanges } from "./grids.js";

const pollIntervalMilliseconds = 2000;

/** @param {Overview} overview */
function renderSummary({ status }) {
  const describeMaximum = (/** @type {string} */ direction) => {
    const lags = status.sources.filter((source) => source.direction === direction).map((source) => source.lag_seconds);
    return lags.length > 0 && formatSeconds(Number(Math.max(...lags).toFixed(2)));
  };
  const limits = Object.keys(status.backfill.limits).join(", ").replaceAll("_", " ");
  const isCopying = status.phase === "copying";
  const verification = status.verification_total_bytes > 0 ? `${Math.floor(100 * status.verification_scanned_bytes / status.verification_total_bytes)}% scanned` : "no";
  /** @type {[string, string | false][]} */
  const entries = [
    ["Phase", status.phase + (status.is_paused ? ", paused" : "")],
    ["Copied", formatBytes(status.copied_bytes) + (isCopying ? ` of ${formatBytes(status.estimated_bytes)}` : "")],
    [`Backfill, limit: ${limits}`, limits !== "" && `${formatBytes(status.backfill.bytes_per_second)}/s`],
    ["ETA", isCopying && (status.eta_seconds === null ? "unknown" : formatSeconds(Math.ceil(status.eta_seconds)))],
    ["Verified", status.is_verified ? "yes" : verification],
    ["Moved ranges", `${status.moved_range_count} of ${status.range_count}`],
    ["Forward lag", describeMaximum("forward")],
    ["Reverse lag", describeMaximum("reverse")],
    ["Longest write pause", `${formatNumber(status.max_write_pause_ms)} ms`],
  ];
  return entries.flatMap(([name, value]) => value === false ? [] : [createElement("div", [createElement("dt", [name]), createElement("dd", [value])])]);
}

/** @param {Overview} overview */
function describeMove({ status, plan }) {
  if (status.phase === "none") return "";
  const source = plan ? `${plan.before.length} shards on (${plan.old_key_columns.join(", ")}) ` : "";
  return `${source}to ${status.shard_count} shards on (${status.key_columns.join(", ")})`;
}

/** @param {Overview} overview */
function listProblems({ status }) {
  const diverging = status.sources.filter((source) => source.divergence_reason !== "");
  return [
    status.blocked_reason && `Blocked: ${status.blocked_reason}`,
    status.request?.error && `The last ${status.request.command} failed: ${status.request.error}`,
    diverging.length > 0 && `Streams that do not converge: ${diverging.length}. ${diverging[0].shard}: ${diverging[0].divergence_reason}`,
  ].filter(Boolean);
}

/** @type {Record<string, (overview: Overview, width: number) => (Node | string)[]>} */
const renderersByElementId = {
  move: (overview) => [describeMove(overview)],
  updated: ({ time }) => [`as of ${formatTime(time)}`],
  next: ({ status }) => ["Next: ", ...status.next_step.split("`").map((part, index) => index % 2 === 0 ? part : createElement("code", [part]))],
  summary: renderSummary,
  ranges: renderRanges,
  flow: renderFlow,
  load: renderLoad,
  latency: renderLatency,
  streams: ({ status }) => [createTable(["Source", "Direction", "State", "Lag", "Changes/s", "Retained WAL"],
    status.sources.toSorted((a, b) => b.lag_seconds - a.lag_seconds).map((source) => [
      source.shard, source.direction, source.state, `${source.lag_seconds.toFixed(2)} s`, formatNumber(source.write_rate), formatBytes(source.retained_wal_bytes),
    ]), "No stream is running.")],
  verifications: ({ verifications }) => [createTable(["Time", "Ranges", "Duration", "Result"], verifications.map((verification) => [
    formatDateTime(verification.time), String(verification.range_count), formatSeconds(verification.seconds), verification.mismatch || "row counts and checksums match",
  ]), "None has finished.")],
  actions: ({ actions }) => [createTable(["Time", "Operator", "Command", "Result"], actions.map((action) => [
    formatDateTime(action.time), action.operator, action.command, action.result,
  ]), "None has been recorded.")],
};

/**
 * @param {string} id
 * @param {string} text hides the alert if it is empty
 */
function setAlert(id, text) {
  Object.assign(getElement(id), { textContent: text, hidden: text === "" });
}

/** @param {Overview} overview */
function renderOverview(overview) {
  document.title = `pgrekey: ${overview.status.phase}`;
  setAlert("blocked", listProblems(overview).join("\n"));
  for (const [id, render] of Object.entries(renderersByElementId)) {
    const element = getElement(id);
    element.replaceChildren(...render(overview, element.clientWidth));
  }
}

// After a failure the last data stays on the page, marked as stale.
async function pollOverview() {
  let errorText = "";
  try {
    const response = await fetch("overview.json");
    if (!response.ok) throw new Error(await response.text());
    /** @type {Overview} */
    const overview = await response.json();
    renderOverview(overview);
    window.onresize = () => renderOverview(overview);
  } catch (error) {
    errorText = `This page is not current. Check that \`pgrekey console\` is still running. ${String(error).trim()}`;
  }
  setAlert("error", errorText);
  document.body.classList.toggle("stale", errorText !== "");
  setTimeout(pollOverview, pollIntervalMilliseconds);
}

pollOverview();
