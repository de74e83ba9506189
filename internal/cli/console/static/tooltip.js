// Shows the description of the point of a canvas that is under the pointer.

// A touch has no event for leaving, so its tooltip expires.
const touchDurationMilliseconds = 3000;

/** @type {WeakMap<Element, (x: number, y: number) => string>} */
export const describersByCanvas = new WeakMap();

/** @type {PointerEvent | null} */
let pointer = null;

// It finds the canvas by position, because each poll replaces the canvases.
export function updateTooltip() {
  const tooltip = /** @type {HTMLElement} */ (document.getElementById("tooltip"));
  const { clientX: x = -1, clientY: y = -1 } = pointer ?? {};
  const element = document.elementFromPoint(x, y) ?? document.body;
  const box = element.getBoundingClientRect();
  tooltip.textContent = describersByCanvas.get(element)?.(x - box.left, y - box.top) ?? "";
  tooltip.hidden = tooltip.textContent === "";
  tooltip.style.left = `${Math.max(0, Math.min(x + 12, document.documentElement.clientWidth - tooltip.offsetWidth))}px`;
  tooltip.style.top = `${y + 16}px`;
}

/** @param {PointerEvent | null} event */
function setPointer(event) {
  pointer = event;
  updateTooltip();
  if (event?.pointerType === "touch") setTimeout(() => pointer === event && setPointer(null), touchDurationMilliseconds);
}

document.addEventListener("pointermove", setPointer);
document.addEventListener("pointerdown", setPointer);
document.addEventListener("scroll", () => setPointer(null));
document.documentElement.addEventListener("mouseleave", () => setPointer(null));
