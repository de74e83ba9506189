// The range map and the heat map. Each has a fixed size, whatever the number of shards.

import { colors, createCanvas, createLegend, createNote, drawCell, drawLabel, formatBytes } from "./elements.js";

const gridHeight = 200;
// minLabelSpacing exceeds the width of a shard's name.
const minLabelSpacing = 120;

/** @type {Record<string, [color: string, label: string]>} */
const owners = { o: [colors.old, "old layout"], n: [colors.new, "new layout"], c: [colors.cutting, "being cut"], x: [colors.error, "has a duplicate"] };

/**
 * Selects evenly spaced columns whose labels neither overlap nor exceed width.
 * @param {number} columnIndex
 * @param {number} columnCount
 * @param {number} width
 */
function hasLabel(columnIndex, columnCount, width) {
  const stride = Math.ceil(columnCount / Math.max(1, Math.floor(width / minLabelSpacing)));
  return columnIndex % stride === 0 && columnIndex + stride * 2 / 3 <= columnCount;
}

/**
 * Draws one column for each new shard, with its ranges from the top. Many shards wrap into several bands.
 * @param {Overview} overview
 * @param {number} width
 */
export function renderRanges({ range_owners: rangeOwners, range_shards: rangeShards, new_shards: shards }, width) {
  const labelHeight = 16;
  const shardRanges = shards.map(() => /** @type {number[]} */ ([]));
  rangeShards.forEach((shardIndex, rangeIndex) => shardRanges[shardIndex].push(rangeIndex));
  const bandCount = Math.ceil(shards.length / (width / 4));
  const columnCount = Math.ceil(shards.length / bandCount);
  const bandHeight = (gridHeight + labelHeight) / bandCount;
  const columnWidth = width / columnCount;
  const context = createCanvas(width, gridHeight + labelHeight, (x, y) => {
    const shardIndex = Math.floor(y / bandHeight) * columnCount + Math.floor(x / columnWidth);
    const ranges = shardRanges[shardIndex] ?? [];
    const rangeIndex = ranges[Math.floor((y % bandHeight) / (bandHeight - labelHeight) * ranges.length)];
    return rangeIndex === undefined ? "" : `range ${rangeIndex} of ${shards[shardIndex]}: ${owners[rangeOwners[rangeIndex]][1]}`;
  });
  shardRanges.forEach((ranges, shardIndex) => {
    const columnIndex = shardIndex % columnCount;
    const x = columnIndex * columnWidth;
    const y = Math.floor(shardIndex / columnCount) * bandHeight;
    const cellHeight = (bandHeight - labelHeight) / ranges.length;
    ranges.forEach((rangeIndex, rowIndex) => drawCell(context, owners[rangeOwners[rangeIndex]][0], x, y + rowIndex * cellHeight, columnWidth, cellHeight));
    if (hasLabel(columnIndex, columnCount, width)) drawLabel(context, shards[shardIndex], x, y + bandHeight - labelHeight / 2);
  });
  return [context.canvas, createLegend(Object.entries(owners).map(([owner, [color, label]]) => [color, `${label}: ${rangeOwners.split(owner).length - 1}`]))];
}

/**
 * The scale is by square root, so that one large tenant does not hide the differences among the other pairs.
 * @param {number} share from 0 to 1
 */
function chooseHeatColor(share) {
  return share === 0 ? "#f3f5f7" : `hsl(${90 + 135 * Math.sqrt(share)} 60% ${90 - 66 * Math.sqrt(share)}%)`;
}

/**
 * @param {Overview} overview
 * @param {number} width
 */
export function renderFlow({ flow, new_shards: newShards }, width) {
  if (flow === null) return [createNote("It is measured on the new shards, from the backfill until the move ends.")];
  const labelWidth = 76;
  const columnWidth = (width - labelWidth) / newShards.length;
  const rowHeight = gridHeight / flow.old_shards.length;
  const maxBytes = Math.max(1, ...flow.bytes.map((column) => Math.max(...column ?? [])));
  const context = createCanvas(width, gridHeight + 16, (x, y) => {
    const columnIndex = Math.floor((x - labelWidth) / columnWidth);
    const rowIndex = Math.floor(y / rowHeight);
    if (!(columnIndex in newShards && rowIndex in flow.old_shards)) return "";
    const column = flow.bytes[columnIndex];
    return `${flow.old_shards[rowIndex]} to ${newShards[columnIndex]}: ${column ? formatBytes(column[rowIndex]) : "no answer"}`;
  });
  flow.old_shards.forEach((shard, rowIndex) => {
    flow.bytes.forEach((column, columnIndex) => drawCell(context, column ? chooseHeatColor(column[rowIndex] / maxBytes) : colors.old,
      labelWidth + columnIndex * columnWidth, rowIndex * rowHeight, columnWidth, rowHeight));
    if (rowIndex % Math.ceil(flow.old_shards.length / 8) === 0) drawLabel(context, shard, 0, rowIndex * rowHeight + Math.max(rowHeight / 2, 6));
  });
  newShards.forEach((shard, columnIndex) => {
    const x = labelWidth + columnIndex * columnWidth;
    if (hasLabel(columnIndex, newShards.length, width - labelWidth)) drawLabel(context, shard, x, gridHeight + 8);
  });
  /** @type {[string, string][]} */
  const scale = [0, 1 / 16, 1 / 4, 1].map((share) => [chooseHeatColor(share), formatBytes(share * maxBytes)]);
  return [context.canvas, createLegend(flow.bytes.includes(null) ? [...scale, [colors.old, "no answer"]] : scale)];
}
