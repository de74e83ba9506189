// The charts of load by shard, and of latency over time.

import { colors, createCanvas, createLegend, createNote, drawCell, drawLabel, formatBytes, formatNumber, formatTime } from "./elements.js";

/** @typedef {[shard: string, value: number][]} Bars */

/**
 * Draws the old shards beside the new ones, on one scale.
 * @param {string} title
 * @param {[Bars, Bars]} layouts
 * @param {(value: number) => string} formatValue
 * @param {number} width
 */
function drawBars(title, layouts, formatValue, width) {
  const barsBottom = 72, barsHeight = 42, gap = 16;
  const halfWidth = (width + gap) / 2;
  const maxValue = Math.max(Number.MIN_VALUE, ...layouts.flat().map(([, value]) => value));
  const context = createCanvas(width, barsBottom + 6, (x) => {
    const bars = layouts[x < halfWidth ? 0 : 1];
    const bar = bars[Math.floor((x % halfWidth) / (halfWidth - gap) * bars.length)];
    return bar ? `${bar[0]}: ${formatValue(bar[1])}` : "";
  });
  layouts.forEach((bars, layoutIndex) => {
    const left = layoutIndex * halfWidth;
    const barWidth = (halfWidth - gap) / bars.length;
    const values = bars.map(([, value]) => value);
    const mean = values.reduce((sum, value) => sum + value, 0) / values.length;
    const highest = Math.max(...values);
    const ratio = (highest / mean).toFixed(2);
    const captions = [`highest ${formatValue(highest)}, ${ratio} × the mean`, `max ${formatValue(highest)}, ${ratio} × mean`];
    const caption = captions.find((text) => context.measureText(text).width < halfWidth - gap) ?? formatValue(highest);
    drawLabel(context, mean > 0 ? caption : "none", left, 21);
    drawCell(context, colors.grid, left, barsBottom, halfWidth - gap, 1);
    values.forEach((value, barIndex) => {
      const height = barsHeight * value / maxValue;
      if (value > 0) drawCell(context, [colors.old, colors.new][layoutIndex], left + barIndex * barWidth, barsBottom - height, barWidth, height);
    });
  });
  context.font = `bold ${context.font}`;
  drawLabel(context, title, 0, 7);
  return context.canvas;
}

/**
 * @param {Overview} overview
 * @param {number} width
 */
export function renderLoad({ plan, status }, width) {
  if (plan === null) return [createNote("No plan has been recorded.")];
  /** @type {(field: "bytes" | "writes_per_second") => [Bars, Bars]} */
  const listPlanned = (field) => [plan.before.map((load) => [load.shard, load[field]]), plan.after.map((load) => [load.shard, load[field]])];
  /** @type {(direction: string) => Bars} */
  const listMeasured = (direction) => status.sources.filter((source) => source.direction === direction).map((source) => [source.shard, source.write_rate]);
  const formatRate = (/** @type {number} */ rate) => `${formatNumber(rate)}/s`;
  return [
    drawBars("Size, as the plan estimated it", listPlanned("bytes"), formatBytes, width),
    drawBars("Write transactions, as the plan estimated them", listPlanned("writes_per_second"), formatRate, width),
    ...status.sources.length > 0 ? [drawBars("Row changes, measured now", [listMeasured("forward"), listMeasured("reverse")], formatRate, width)] : [],
    createLegend([[colors.old, `${plan.before.length} old shards`], [colors.new, `${plan.after.length} new shards`]]),
  ];
}

/** @typedef {{time: number, milliseconds: number, color: string, label: string}} Point */

/**
 * Draws the percentiles as lines and the cuts as dots, on a logarithmic scale.
 * @param {Overview} overview
 * @param {number} width
 */
export function renderLatency({ latencies, cuts, time, status }, width) {
  /** @type {Point[][]} */
  const lines = [
    latencies.map((sample) => ({ time: Date.parse(sample.time), milliseconds: sample.read_p99_ms, color: colors.read, label: "read p99" })),
    latencies.map((sample) => ({ time: Date.parse(sample.time), milliseconds: sample.write_p99_ms, color: colors.write, label: "write p99" })),
  ];
  /** @type {Point[]} */
  const dots = cuts.map((cut) => ({
    time: Date.parse(cut.time), milliseconds: cut.write_pause_ms, color: cut.has_failed ? colors.error : colors.cutting,
    label: `${cut.has_failed ? "failed " : ""}${cut.is_rollback ? "rollback" : "cut"} of ${cut.range_count} ranges`,
  }));
  // A running move fills most of the chart, after some time without it for comparison.
  const moveSeconds = Object.values(status.phase_seconds).reduce((sum, seconds) => sum + seconds, 0);
  const maxAge = 1000 * (["none", "aborted", "retired"].includes(status.phase) ? 12 * 3600 : 300 + 1.2 * moveSeconds);
  const endTime = Date.parse(time);
  const points = [...lines.flat(), ...dots].filter((point) => point.milliseconds > 0 && point.time > endTime - maxAge);
  if (points.length === 0) return [createNote("The routers have reported no read and no write yet.")];

  const left = 56, top = 8, bottom = 216;
  const startTime = Math.min(endTime - 10e3, ...points.map((point) => point.time));
  const exponents = points.map((point) => Math.log10(point.milliseconds));
  const minExponent = Math.floor(Math.min(0, ...exponents)), maxExponent = Math.ceil(Math.max(2, ...exponents));
  const computeX = (/** @type {number} */ pointTime) => left + (width - left - 4) * (pointTime - startTime) / (endTime - startTime);
  const computeY = (/** @type {number} */ milliseconds) => bottom - (bottom - top) * (Math.log10(milliseconds) - minExponent) / (maxExponent - minExponent);
  const context = createCanvas(width, bottom + 18, (x, y) => {
    const measureDistance = (/** @type {Point} */ point) => Math.hypot(computeX(point.time) - x, computeY(point.milliseconds) - y);
    const nearest = points.reduce((a, b) => measureDistance(a) <= measureDistance(b) ? a : b);
    return `${formatTime(nearest.time)} ${nearest.label}: ${formatNumber(nearest.milliseconds)} ms`;
  });
  for (let exponent = minExponent; exponent <= maxExponent; exponent++) {
    drawCell(context, colors.grid, left, computeY(10 ** exponent), width - left, 1);
    drawLabel(context, exponent < 3 ? `${formatNumber(10 ** exponent)} ms` : `${10 ** (exponent - 3)} s`, left - 6, computeY(10 ** exponent), "right");
  }
  /** @type {CanvasTextAlign[]} */ (["left", "center", "right"]).forEach((alignment, index) => {
    const labelTime = startTime + (endTime - startTime) * index / 2;
    drawLabel(context, formatTime(labelTime), computeX(labelTime), bottom + 11, alignment);
  });
  for (const line of lines) {
    context.beginPath();
    line.forEach((point, index) => {
      if (point.milliseconds === 0) return; // An interval without requests is a gap.
      const x = computeX(point.time), y = computeY(point.milliseconds);
      if (!line[index - 1]?.milliseconds) context.moveTo(x - 1, y);
      context.lineTo(x, y);
      context.strokeStyle = point.color;
    });
    context.lineWidth = 1.5;
    context.stroke();
  }
  for (const dot of dots.filter((point) => points.includes(point))) {
    context.beginPath();
    context.arc(computeX(dot.time), computeY(dot.milliseconds), 3, 0, 2 * Math.PI);
    context.fillStyle = dot.color;
    context.fill();
  }
  return [context.canvas, createLegend([[colors.read, "read p99"], [colors.write, "write p99"], [colors.cutting, "write pause of a cut"], [colors.error, "of a failed cut"]])];
}
