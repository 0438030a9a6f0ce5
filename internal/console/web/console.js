// Adds details under the pointer, keeps live pages current, and previews a draft. Every page reads without it.

/** @typedef {{x: number, y: number, tip: string}} Probe A sample of a curve, placed in percent. */
/** @typedef {{version: string, fraction: number, doomed: boolean}} Progress */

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
 * Returns a page's content. The server has escaped all users' text.
 * @param {string} address
 */
async function fetchMain(address) {
  const response = await fetch(address);
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
  if (!fresh) throw new Error(`the console answered ${response.status}`);
  return fresh;
}

/**
 * Replaces the page's content if more than its progress has changed, so that a click on a button is not lost.
 * @param {HTMLElement} main
 */
async function redraw(main) {
  const fresh = await fetchMain(location.href);
  showProgress(fresh, main.querySelector("progress")?.value ?? 0);
  for (const selector of ["progress", "#doing"]) {
    const part = fresh.querySelector(selector);
    if (part && !part.isEqualNode(main.querySelector(selector))) {
      main.querySelector(selector)?.replaceWith(part.cloneNode(true));
    }
  }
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
  if (progress.version !== version || (progress.doomed && !main.querySelector("#outlook"))) return redraw(main);
  showProgress(main, progress.fraction);
}

/**
 * Says in the page's bar whether an update has come.
 * @param {Promise<void>} attempt
 */
async function noteContact(attempt) {
  const failed = await attempt.then(
    () => false,
    () => true,
  );
  document.getElementById("offline")?.toggleAttribute("hidden", !failed);
}

async function stayCurrent() {
  const main = document.querySelector("main[data-run], main[data-refresh]");
  if (!(main instanceof HTMLElement)) return;
  if (!document.hidden) await noteContact(update(main));
  setTimeout(stayCurrent, main.querySelector("progress") ? 250 : 2000);
}

let isPreviewing = false;

/**
 * Asks what a draft comes to, one request at a time, until the answer is for what the form holds.
 * @param {HTMLFormElement} form
 */
async function preview(form) {
  const address = () => `?${new URLSearchParams([...new FormData(form)].map(([name, value]) => [name, `${value}`]))}`;
  if (isPreviewing) return;
  isPreviewing = true;
  for (let asked = ""; asked !== address(); ) {
    asked = address();
    await noteContact(fetchMain(asked).then((fresh) => showDraft(form, fresh)));
  }
  isPreviewing = false;
  history.replaceState(null, "", address());
}

/**
 * Takes over all but the inputs themselves. A draft with a mistake has no timeline, so the last one stays.
 * @param {HTMLFormElement} form
 * @param {HTMLElement} fresh
 */
function showDraft(form, fresh) {
  if (!fresh.querySelector("#draft")) throw new Error("the run cannot be read");
  if (!fresh.querySelector("[name=of]")?.isEqualNode(form.querySelector("[name=of]"))) {
    form.closest("main")?.replaceWith(fresh); // The run has changed, and the fresh form says so.
    return;
  }
  for (const part of form.querySelectorAll("[data-live]")) {
    const next = fresh.querySelector(`#${part.id}`);
    if (next && !next.hasAttribute("hidden")) part.replaceWith(next);
    else part.classList.add("stale");
  }
  for (const input of fresh.querySelectorAll("[aria-invalid]")) {
    document.getElementById(input.id)?.setAttribute("aria-invalid", `${input.ariaInvalid}`);
  }
}

/**
 * Lets the pointer move a step's flag by whole days.
 * @param {HTMLFormElement} form
 * @param {PointerEvent} grab
 */
function dragStep(form, grab) {
  const flag = grab.target instanceof Element ? grab.target.closest(".flag.planned") : null;
  const { from, to } = document.getElementById("preview")?.dataset ?? {};
  if (!flag?.parentElement) return;
  const key = `at-${[...flag.parentElement.querySelectorAll(".flag")].indexOf(flag)}`;
  const input = document.getElementById(key);
  const date = Date.parse(document.getElementById(`${key}-note`)?.dataset.date ?? "");
  if (!(input instanceof HTMLInputElement)) return;
  const day = 86_400_000;
  const width = flag.parentElement.getBoundingClientRect().width;
  const span = Number(to) - Number(from);
  const drawnAt = Number(from) + (span * Number.parseFloat(flag.getAttribute("x") ?? "0")) / 100;
  const start = date || Math.round(drawnAt / day) * day;
  const dragging = new AbortController();
  const move = (/** @type {PointerEvent} */ event) => {
    const days = Math.round(((event.clientX - grab.clientX) * span) / width / day);
    input.value = new Date(start + days * day).toISOString().replace(".000", "").replace("T00:00:00Z", "");
    void preview(form);
  };
  document.addEventListener("pointermove", move, { signal: dragging.signal });
  for (const end of ["pointerup", "pointercancel"]) {
    document.addEventListener(end, () => dragging.abort(), { signal: dragging.signal });
  }
  form.setPointerCapture(grab.pointerId); // The flag itself is replaced as it moves.
  grab.preventDefault();
}

/** @param {Event} event */
function editDraft(event) {
  const form = event.target instanceof Element && event.target.closest("#draft");
  if (!(form instanceof HTMLFormElement)) return;
  if (event instanceof PointerEvent) dragStep(form, event);
  else void preview(form);
}

/**
 * Takes away what was said against a field, and against its form, once that field is changed.
 * @param {Event} event
 */
function dropRefusal({ target }) {
  if (!(target instanceof Element) || !target.closest("main form")) return;
  target.closest(".field")?.querySelector(".mistake")?.remove();
  if (target.ariaInvalid) target.ariaInvalid = "false";
  if (!document.querySelector("[aria-invalid=true]")) document.getElementById("refusal")?.remove();
}

document.addEventListener("input", dropRefusal);
document.addEventListener("input", editDraft);
document.addEventListener("pointerdown", editDraft);
document.addEventListener("pointermove", showDetails);
document.addEventListener("pointerdown", showDetails);
document.addEventListener("scroll", hideDetails, true);
setTimeout(stayCurrent, 250);
