// The texts and tables of a move.

import { createElement, createTable, formatBytes, formatDateTime, formatNumber, formatSeconds, markCommands } from "./elements.js";

/** @param {MoveStatus} status */
export function isMoveRunning(status) {
  return !["none", "aborted", "retired"].includes(status.phase);
}

/**
 * @param {number} shardCount
 * @param {string[]} keyColumns
 */
function formatLayout(shardCount, keyColumns) {
  return `${shardCount} ${shardCount === 1 ? "shard" : "shards"} on (${keyColumns.join(", ")})`;
}

/** @param {Overview} overview */
export function describeLayouts({ status, cluster }) {
  const current = formatLayout(cluster.shards.filter((shard) => !shard.is_target).length, cluster.key_columns);
  if (isMoveRunning(status)) return `${current} to ${formatLayout(status.shard_count, status.key_columns)}`;
  return status.phase === "none" ? current : `${current}; the last move was ${status.phase}`;
}

/** @param {SourceStatus[]} sources */
function formatHighestLag(sources) {
  if (sources.some((source) => source.state === "unreachable")) return "unknown";
  return formatSeconds(Number(Math.max(...sources.map((source) => source.lag_seconds)).toFixed(2)));
}

/** @param {MoveStatus} status */
function describeAssumptions({ assumption_check: check }) {
  if (check === undefined) return "";
  return check.violations ? "violated" : `${check.checked_count} of ${check.constraint_count} checked`;
}

/** @param {MoveStatus} status */
function describeVerification(status) {
  if (status.is_verified) return "yes";
  const totalBytes = status.verification_total_bytes;
  return totalBytes > 0 ? `${Math.floor(100 * status.verification_scanned_bytes / totalBytes)}% scanned` : "no";
}

/** @param {Overview} overview */
export function renderSummary({ status }) {
  const describeLag = (/** @type {string} */ direction) => {
    const sources = status.sources.filter((source) => source.direction === direction);
    return sources.length > 0 && formatHighestLag(sources);
  };
  const limits = Object.keys(status.backfill.limits).join(", ").replaceAll("_", " ");
  const isCopying = status.phase === "copying";
  /** @type {[string, string | false][]} */
  const entries = [
    ["Phase", status.phase + (status.is_paused ? ", paused" : "")],
    ["Copied", formatBytes(status.copied_bytes) + (isCopying ? ` of ${formatBytes(status.estimated_bytes)}` : "")],
    [`Backfill, limit: ${limits}`, limits !== "" && `${formatBytes(status.backfill.bytes_per_second)}/s`],
    ["ETA", isCopying && (status.eta_seconds === null ? "unknown" : formatSeconds(Math.ceil(status.eta_seconds)))],
    ["Assumptions", describeAssumptions(status)],
    ["Verified", describeVerification(status)],
    ["Moved ranges", `${status.moved_range_count} of ${status.range_count}`],
    ["Forward lag", describeLag("forward")],
    ["Reverse lag", describeLag("reverse")],
    ["Longest write pause", `${formatNumber(status.max_write_pause_ms)} ms`],
  ];
  return entries.flatMap(([name, value]) =>
    value ? [createElement("div", [createElement("dt", [name]), createElement("dd", [value])])] : []);
}

/** @param {Overview} overview */
export function renderProblems({ status }) {
  const diverging = status.sources.filter((source) => source.divergence_reason !== "" && source.state !== "unreachable");
  const requestError = status.request?.error ?? "";
  return [
    status.blocked_reason && `Blocked: ${status.blocked_reason}`,
    requestError && `The last ${status.request?.command} failed: ${requestError}`,
    !requestError.startsWith(status.mismatch) && `An earlier ${status.mismatch}`,
    diverging.length > 0 && `Streams that do not converge: ${diverging.length}. ${diverging[0].shard}: ${diverging[0].divergence_reason}`,
  ].flatMap((text) => text ? [createElement("p", markCommands(text), "alert")] : []);
}

/** @param {Overview} overview */
export function renderStreams({ status }) {
  const rows = status.sources.toSorted((a, b) => b.lag_seconds - a.lag_seconds).map((source) => {
    const values = [`${source.lag_seconds.toFixed(2)} s`, formatNumber(source.write_rate), formatBytes(source.retained_wal_bytes)];
    return [source.shard, source.direction, source.state, ...source.state === "unreachable" ? values.fill("unknown") : values];
  });
  return [createTable(["Source", "Direction", "State", "Lag", "Changes/s", "Retained WAL"], rows, "No stream is running.")];
}

/** @param {string} text */
function createFailure(text) {
  return createElement("span", markCommands(text), "failure");
}

/** @param {Overview} overview */
export function renderVerifications({ verifications }) {
  const rows = verifications.map(({ time, range_count: rangeCount, seconds, mismatch }) => [
    formatDateTime(time), String(rangeCount), formatSeconds(seconds),
    mismatch ? createFailure(mismatch) : "row counts and checksums match",
  ]);
  return [createTable(["Time", "Ranges", "Duration", "Result"], rows, "None has finished.")];
}

/** @param {Overview} overview */
export function renderActions({ actions }) {
  return [createTable(["Time", "Operator", "Command", "Result"], actions.map(({ time, operator, command, result, error }) => [
    formatDateTime(time), operator, command, error ? createFailure(`${result}: ${error}`) : result,
  ]), "None has been recorded.")];
}
