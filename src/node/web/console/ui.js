// Elements, formats and calls that all pages share. Text only ever becomes a text node, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Replaces the children. The keyboard's focus goes to the new element that reads the same.
export function redraw(parent, ...children) {
  const focused = parent.contains(document.activeElement) && document.activeElement;
  const twins = () => [...parent.querySelectorAll(focused.tagName)].filter((each) => each.textContent === focused.textContent);
  const place = focused && twins().indexOf(focused);
  parent.replaceChildren(...children);
  if (focused) twins()[place]?.focus({ preventScroll: true });
}

export const card = (title, ...children) =>
  html("section", { class: "card" }, html("h2", {}, title), children);

export const tile = (title, figure, tone = "") =>
  html("div", { class: "card" }, html("div", { class: "faint" }, title), html("div", { class: `figure ${tone}` }, figure));

export function table(headings, rows, isKnown = true) {
  if (rows.length === 0) return html("p", { class: "faint" }, isKnown ? "None." : "Unknown.");
  const row = (tag, cells) => html("tr", {}, cells.map((cell) => html(tag, {}, cell)));
  return html("table", {}, html("thead", {}, row("th", headings)), html("tbody", {}, rows.map((cells) => row("td", cells))));
}

// A card whose table can be searched. It is redrawn only when its items change, so that text stays selected.
export function listCard(title, headings, cellsOf, textOf) {
  const MOST_ROWS = 500;
  const body = html("div", { class: "scroll" });
  const more = html("p", { class: "faint", hidden: "" });
  const search = html("input", { type: "search", placeholder: "Search", "aria-label": `Search: ${title}`, hidden: "", oninput: draw });
  let [items, isKnown, drawn] = [[], false, null];
  function draw() {
    const wanted = search.value.trim().toLowerCase();
    const found = items.filter((item) => textOf(item).toLowerCase().includes(wanted));
    const shown = found.slice(0, MOST_ROWS);
    search.hidden = items.length <= 10 && !wanted;
    more.hidden = found.length === shown.length && (isKnown || shown.length === 0);
    more.textContent = found.length === shown.length ? "This is the last that was known, and there may be others." :
      `${shown.length} of ${found.length} are shown. Search to find the others.`;
    const content = JSON.stringify([shown, isKnown]);
    if (content !== drawn) redraw(body, table(headings, shown.map(cellsOf), isKnown));
    drawn = content;
  }
  function show(next, isComplete = true) {
    [items, isKnown] = [next, isComplete];
    draw();
  }
  return { show, element: html("section", { class: "card" }, html("div", { class: "row heading" }, html("h2", {}, title), search), body, more) };
}

export function toneOf(state) {
  if (["up", "protected", "running"].includes(state)) return "good";
  return ["draining", "empty", "first-copy", "rolling-back", "resync", "partly-running", "never-heard", "degraded", "slowed", "gc-failing"].includes(state) ? "warn" : "bad";
}

export const badge = (state) => html("span", { class: `state ${toneOf(state)}` }, state);

export function size(bytes) {
  if (bytes == null) return "unknown";
  const units = ["B", "KB", "MB", "GB", "TB", "PB"];
  let power = 0;
  for (; bytes >= 999.5 && power < units.length - 1; power++) bytes /= 1000;
  return `${power === 0 ? Math.round(bytes) : Number(bytes.toPrecision(3))} ${units[power]}`;
}

export const rate = (bytes) => (bytes == null ? "unknown" : `${size(bytes)}/s`);
export const ratio = (value) => (value == null ? "none yet" : `${value.toFixed(1)} : 1`);

export function span(seconds) {
  if (seconds == null) return "unknown";
  for (const [unit, length] of [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]]) {
    if (Math.abs(seconds) >= length) return `${Number((seconds / length).toFixed(1))} ${unit}`;
  }
  return `${Math.round(seconds * 1000)} ms`;
}

export const moment = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

// For a time that may be pasted as a point, where a cut one would give other bytes.
export const exact = (time) => time.replace("T", " ").replace("Z", " UTC");

export const filling = (seconds) => (seconds > 0 ? `slow hosts in ${span(seconds)}` : "are full enough to slow hosts");

export function outlook(group) {
  if (group.write_limit != null) return `hosts are held to ${rate(group.write_limit)}`;
  if (group.full_in_seconds != null) return `journals ${filling(group.full_in_seconds)}`;
  return group.drained_in_seconds == null ? "" : `drained in ${span(group.drained_in_seconds)}`;
}

export function apiUrl(parts, query = {}) {
  const pairs = Object.entries(query).map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  return `/api/v1/${parts.map(encodeURIComponent).join("/")}${pairs.length ? "?" : ""}${pairs.join("&")}`;
}

export async function call(parts, query = {}, options = {}) {
  let [response, body] = [];
  try {
    response = await fetch(apiUrl(parts, query), { signal: AbortSignal.timeout(40000), ...options });
    body = await response.json();
  } catch {
    throw new Error("This node does not answer. Every node serves the same console, so try another.");
  }
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}
