// Builds elements and formats numbers. Text enters the page only as text nodes, so users' identifiers are never markup.

import { describersByCanvas } from "./tooltip.js";

export const colors = {
  old: "#a9b6c4", new: "#1769aa", cutting: "#f0a202", error: "#c0271d", write: "#8e44ad", read: "#0b8a6f", text: "#52606d", grid: "#e4e8ec",
};

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} tagName
 * @param {(Node | string)[]} children
 */
export function createElement(tagName, children, className = "") {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Keeps children that are unchanged, and with them the user's selection. A canvas always counts as changed.
 * @param {HTMLElement} element
 * @param {(Node | string)[]} children
 */
export function updateChildren(element, children) {
  const previousNodes = Array.from(element.childNodes);
  children.forEach((child, index) => {
    const node = typeof child === "string" ? document.createTextNode(child) : child;
    if (index >= previousNodes.length) element.append(node);
    else if (node instanceof HTMLCanvasElement || !node.isEqualNode(previousNodes[index])) previousNodes[index].replaceWith(node);
  });
  for (const node of previousNodes.slice(children.length)) node.remove();
}

/**
 * Converts each part of text that is between backticks to a code element.
 * @param {string} text
 */
export function markCommands(text) {
  return text.split(/`([^`]*)`/).map((part, index) => index % 2 === 0 ? part : createElement("code", [part]));
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", [text], "note");
}

/** @param {[color: string, label: string][]} entries */
export function createLegend(entries) {
  return createElement("p", entries.map(([color, label]) => {
    const swatch = createElement("i", []);
    swatch.style.background = color;
    return createElement("span", [swatch, label]);
  }), "legend");
}

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 * @param {string} emptyText
 */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createCell = (/** @type {Node | string} */ content, /** @type {number} */ columnIndex) => {
    const cell = createElement("td", [content]);
    cell.dataset.heading = headings[columnIndex]; // A narrow window shows it in place of the first row.
    return cell;
  };
  const headingRow = createElement("tr", headings.map((heading) => createElement("th", [heading])));
  return createElement("table", [headingRow, ...rows.map((row) => createElement("tr", row.map(createCell)))]);
}

/**
 * Returns the context of a new canvas, in CSS pixels.
 * @param {number} width
 * @param {number} height
 * @param {(x: number, y: number) => string} describePoint returns the tooltip, or "" for none
 */
export function createCanvas(width, height, describePoint) {
  const canvas = document.createElement("canvas");
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
  describersByCanvas.set(canvas, describePoint);
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  context.textBaseline = "middle";
  return context;
}

/**
 * @param {CanvasRenderingContext2D} context
 * @param {string} text
 * @param {number} x
 * @param {number} y
 * @param {CanvasTextAlign} alignment
 */
export function drawLabel(context, text, x, y, alignment = "left") {
  context.fillStyle = colors.text;
  context.textAlign = alignment;
  context.fillText(text, x, y);
}

/**
 * Fills whole pixels, so that narrow neighbors do not blur. It leaves a gap where there is room.
 * @param {CanvasRenderingContext2D} context
 * @param {string} color
 * @param {number} x
 * @param {number} y
 * @param {number} width
 * @param {number} height
 */
export function drawCell(context, color, x, y, width, height) {
  const roundSize = (/** @type {number} */ start, /** @type {number} */ size, /** @type {boolean} */ hasGap) => Math.max(Math.round(start + size) - Math.round(start) - Number(hasGap), 1);
  context.fillStyle = color;
  context.fillRect(Math.round(x), Math.round(y), roundSize(x, width, width >= 4), roundSize(y, height, Math.min(width, height) >= 8));
}

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString("en-US", { maximumSignificantDigits: 3 });
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), 5);
  return `${formatNumber(byteCount / 1000 ** exponent)} ${["B", "kB", "MB", "GB", "TB", "PB"][exponent]}`;
}

/** @param {number} seconds */
export function formatSeconds(seconds) {
  if (seconds < 120) return `${formatNumber(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

/** @param {string | number} time */
export function formatTime(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

/** @param {string} time */
export function formatDateTime(time) {
  return `${new Date(time).toLocaleDateString("en-GB", { day: "numeric", month: "short" })} ${formatTime(time)}`;
}
