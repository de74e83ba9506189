// The health of the shards and the nodes, which does not depend on a move.

import { colors, createElement, createLegend, createTable, formatDateTime } from "./elements.js";

// With more shards, a cell has only a color.
const maxLabeledShardCount = 24;

/** @type {Record<string, [color: string, label: string]>} */
const shardStates = {
  no_primary: [colors.error, "no primary"],
  repairing: [colors.write, "repairing"],
  inconsistent: [colors.write, "partial transactions"],
  no_quorum: [colors.write, "commits wait"],
  degraded: [colors.cutting, "lacks a standby"],
  healthy: [colors.read, "healthy"],
  starting: [colors.new, "starting"],
  unknown: [colors.old, "unknown"],
};

/** @param {Overview} overview */
export function renderNotices({ cluster }) {
  return cluster.notices.map((notice) => createElement("p", [notice.text], notice.is_outage ? "alert" : "alert warning"));
}

/**
 * @param {ShardHealth} shard
 * @param {boolean} hasLabel
 */
function createShardCell(shard, hasLabel) {
  const [color, label] = shardStates[shard.state];
  const cell = createElement("span", hasLabel ? [shard.name] : []);
  cell.title = `${shard.name}: ${label}${shard.primary && ` (${shard.primary})`}`;
  cell.style.borderColor = color;
  return cell;
}

/** @param {Overview} overview */
export function renderShards({ cluster: { shards, nodes } }) {
  const rows = [false, true].flatMap((isTarget) => {
    const cells = shards.filter((shard) => Boolean(shard.is_target) === isTarget)
      .map((shard) => createShardCell(shard, shards.length <= maxLabeledShardCount));
    return cells.length === 0 ? [] : [createElement("h2", [isTarget ? "New shards" : "Shards"]), createElement("div", cells, "cells")];
  });
  const legend = createLegend(Object.entries(shardStates).flatMap(([state, [color, label]]) => {
    const shardCount = shards.filter((shard) => shard.state === state).length;
    return shardCount === 0 ? [] : [[color, `${label}: ${shardCount}`]];
  }));
  for (const role of new Set(nodes.map((node) => node.role))) {
    const members = nodes.filter((node) => node.role === role);
    legend.append(createElement("span", [`${role}s: ${members.filter((node) => node.is_reachable).length} of ${members.length}`]));
  }
  return [...rows, legend];
}

/** @param {Overview} overview */
export function renderFailovers({ cluster }) {
  const rows = cluster.events.map((event) => [formatDateTime(event.time), `${event.shard} ${event.change}`]);
  return [createTable(["Time", "Event"], rows, "None has been recorded.")];
}
