// Adds details under the pointer, and keeps live pages current. Every page reads without it.

/** @typedef {{x: number, y: number, tip: string}} Probe A sample of a curve, placed in percent. */
/** @typedef {{version: string, fraction: number}} Progress */

const tip = /** @type {HTMLElement} */ (document.getElementById("tip"));

/** @type {WeakMap<SVGElement, Probe[]>} */
const probesByChart = new WeakMap();

/**
 * @param {SVGElement} chart
 * @param {number} x
 * @returns {Probe | undefined} the nearest sample, unless x is well beyond the curve's end
 */
function nearestProbe(chart, x) {
  /** @type {Probe[]} */
  const probes = probesByChart.get(chart) ?? JSON.parse(chart.dataset.probes ?? "[]");
  probesByChart.set(chart, probes);
  const last = probes.at(-1);
  if (!last || x > last.x + 3) return undefined;
  return probes.reduce((best, probe) => (Math.abs(probe.x - x) < Math.abs(best.x - x) ? probe : best));
}

/**
 * Draws a cursor through the chart and those that share its time axis.
 * @param {SVGElement} chart
 * @param {number} clientX
 * @returns {string | undefined} what to say about that moment
 */
function followPointer(chart, clientX) {
  const box = chart.getBoundingClientRect();
  const pointer = (100 * (clientX - box.left)) / box.width;
  const probe = nearestProbe(chart, pointer);
  const x = `${probe?.x ?? pointer}%`;
  for (const line of (chart.closest(".stack, .site") ?? chart).querySelectorAll("line.cursor")) {
    line.setAttribute("x1", x);
    line.setAttribute("x2", x);
    line.classList.add("shown");
  }
  const dot = chart.querySelector("circle.cursor");
  if (probe && dot) {
    dot.setAttribute("cx", x);
    dot.setAttribute("cy", `${probe.y}%`);
    dot.classList.add("shown");
  }
  return probe?.tip;
}

function hideDetails() {
  tip.hidden = true;
  for (const cursor of document.querySelectorAll(".cursor.shown")) cursor.classList.remove("shown");
}

/** @param {PointerEvent} event */
function showDetails(event) {
  hideDetails();
  if (!(event.target instanceof Element)) return;
  const chart = event.target.closest("svg.chart");
  const sample = chart instanceof SVGElement ? followPointer(chart, event.clientX) : undefined;
  const text = event.target.closest("[data-tip]")?.getAttribute("data-tip") ?? sample;
  if (!text) return;
  tip.textContent = text;
  tip.hidden = false;
  const { clientWidth, clientHeight } = document.documentElement;
  const left = beside(event.clientX, tip.offsetWidth, clientWidth);
  const top = beside(event.clientY, tip.offsetHeight, clientHeight);
  tip.style.translate = `${left}px ${top}px`;
}

/**
 * Places something just after the pointer, or before it if there is no room.
 * @param {number} pointer
 * @param {number} size
 * @param {number} room
 */
function beside(pointer, size, room) {
  const gap = 14;
  return pointer + gap + size < room ? pointer + gap : Math.max(pointer - gap - size, 0);
}

/**
 * Replaces the page's content if it has changed. The server has escaped all users' text.
 * @param {HTMLElement} main
 */
async function redraw(main) {
  const response = await fetch(location.href);
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
  if (!fresh) throw new Error(`the console answered ${response.status}`);
  showProgress(fresh, main.querySelector("progress")?.value ?? 0);
  for (const summary of main.querySelectorAll("details[open] > summary")) {
    counterpart(summary, main, fresh)?.parentElement?.setAttribute("open", "");
  }
  if (fresh.isEqualNode(main)) return;
  const focused = document.activeElement && counterpart(document.activeElement, main, fresh);
  main.replaceWith(fresh);
  focused?.focus({ preventScroll: true });
}

/**
 * Finds the control that stands for another after a redraw: by its target, since rows come and go.
 * @param {Element} control
 * @param {HTMLElement} main
 * @param {HTMLElement} fresh
 * @returns {HTMLElement | undefined}
 */
function counterpart(control, main, fresh) {
  const alike = (/** @type {HTMLElement} */ root) =>
    [...root.querySelectorAll(control.localName)].filter(
      (e) => e.getAttribute("href") === control.getAttribute("href"),
    );
  const found = alike(fresh)[alike(main).indexOf(control)];
  return found instanceof HTMLElement ? found : undefined;
}

/**
 * Moves the bar on, and never back: a poll that finds no coordinator has less to report than the one before.
 * @param {HTMLElement} main
 * @param {number} fraction
 */
function showProgress(main, fraction) {
  const bar = main.querySelector("progress");
  if (bar && fraction > bar.value) bar.value = fraction;
}

/** @param {HTMLElement} main */
async function update(main) {
  const { run, version } = main.dataset;
  if (run === undefined) return redraw(main);
  const response = await fetch(`progress?${new URLSearchParams({ run, after: version ?? "0" })}`);
  if (response.status === 404) return redraw(main); // The run has been deleted, and its page says so.
  /** @type {Progress} */
  const progress = await response.json();
  if (progress.version !== version) return redraw(main);
  showProgress(main, progress.fraction);
}

async function stayCurrent() {
  const main = document.querySelector("main[data-run], main[data-refresh]");
  const offline = document.getElementById("offline");
  if (!(main instanceof HTMLElement) || !offline) return;
  if (!document.hidden) {
    offline.hidden = await update(main).then(
      () => true,
      () => false,
    );
  }
  setTimeout(stayCurrent, main.querySelector("progress") ? 250 : 2000);
}

document.addEventListener("pointermove", showDetails);
document.addEventListener("pointerdown", showDetails);
document.addEventListener("scroll", hideDetails, true);
setTimeout(stayCurrent, 250);
