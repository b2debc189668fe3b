import { timeline } from "./charts.js";
import { apiUrl, badge, call, card, html, moment, outlook, rate, size, span, table, tile, toneOf } from "./ui.js";

const ACTIVITY_MS = 15000;
const WINDOWS = { "All history": Infinity, "Last 3 days": 72 * 3600e3, "Last day": 86400e3, "Last hour": 3600e3, "Last 5 minutes": 300e3 };

function command(text) {
  const copy = html("button", { onclick: () => navigator.clipboard.writeText(text) }, "Copy");
  return html("div", { class: "command row" }, html("code", {}, text), copy);
}

// The cluster has checked these names, so they are safe in a shell.
function waysBack({ group, time, volumes }, session) {
  const at = `${group}@${time}`;
  const download = (volume) => session.role === "viewer" ? "" :
    html("a", { href: apiUrl(["groups", group, "images", volume.name], { at: time }), download: "" }, "Download the image");
  return [
    html("p", { class: "good" }, `${time} can be restored.`),
    table(["Volume", "Size then", ""], volumes.map((volume) => [volume.name, size(volume.size), download(volume)])),
    html("p", {}, "Run from it at once, copy it out, or take the live volumes back to it:"),
    command(`varve serve ${at} --listen unix:/tmp/${group}.sock --writable`),
    command(`varve restore ${at} --to ./${group}`),
    command(`varve rollback ${at}`),
  ];
}

function picker(name, session, onPicked) {
  const input = html("input", { id: "point", "aria-label": "Point", placeholder: "A bookmark, -15m, latest, or a time with a zone", required: "" });
  const answer = html("div", { id: "answer" });
  let asked = 0;
  async function pick(point) {
    const turn = ++asked;
    input.value = point;
    answer.replaceChildren(html("p", { class: "faint" }, "Looking…"));
    const found = await call(["groups", name, "point"], { at: point }).catch((error) => ({ error }));
    if (turn !== asked) return;
    answer.replaceChildren(...(found.error ? [html("p", { class: "bad" }, found.error.message)] : waysBack(found, session)));
    onPicked(found.time);
  }
  const onsubmit = (event) => {
    event.preventDefault();
    pick(input.value.trim());
  };
  return { pick, element: card("Pick a moment", html("form", { class: "row", onsubmit }, input, html("button", {}, "Look")), answer) };
}

function legend() {
  const keys = { writes: "writes", random: "writes that do not compress", restorable: "restorable", gap: "gap" };
  return html("div", { class: "row faint" },
    Object.entries(keys).map(([kind, text]) => html("span", {}, html("span", { class: kind }, "■ "), text)),
    html("span", {}, "▼ bookmark"), html("span", {}, html("span", { class: "suspicion" }, "▼ "), "suspected encryption"));
}

function details(group, bookmarks, activity, pick) {
  const button = (text, point) => html("button", { onclick: () => pick(point) }, text);
  const suspicions = activity.volumes.flatMap((volume) => volume.suspicious.map(({ last_before: time }) =>
    [html("span", { class: "bad" }, volume.name), moment(time), button("Pick the moment before", time)]));
  return [
    suspicions.length > 0 ? card("Began to fill with what looks encrypted", table(["Volume", "After", ""], suspicions)) : "",
    card("Bookmarks", table(["Name", "Time", ""], bookmarks.slice(-100).reverse().map((bookmark) =>
      [button(bookmark.name, bookmark.name), moment(bookmark.time), bookmark.pinned ? "pinned" : ""]))),
    card("Volumes", table(["Volume", "Size", "Host", "State", ""], group.volumes.map((volume) =>
      [volume.name, size(volume.size), volume.host, badge(volume.state), volume.attached ? "" : "detached"]))),
    card("Gaps", table(["From", "To"], group.gaps.map((gap) => [moment(gap.from), gap.to ? moment(gap.to) : "open"]))),
  ];
}

export function groupPage(name, session) {
  const known = { group: null, bookmarks: [], activity: { volumes: [] }, picked: null };
  let activityAt = 0;
  const [note, drawing] = [html("span", { class: "warn" }), html("div", {})];
  const [tiles, lists] = ["tiles", "stack"].map((kind) => html("div", { class: kind }));
  const chooser = picker(name, session, (time) => {
    known.picked = time;
    draw();
  });
  const range = html("select", { "aria-label": "Time shown", onchange: () => loadActivity() },
    Object.keys(WINDOWS).map((text) => html("option", {}, text)));

  function bounds() {
    const to = known.group.time ? Date.parse(known.group.time) : Date.now();
    const first = known.group.restorable[0] ? Date.parse(known.group.restorable[0].from) : to;
    return { from: Math.min(to - 10000, Math.max(first, to - WINDOWS[range.value])), to };
  }

  function draw() {
    drawing.replaceChildren(timeline({ ...known, ...bounds(), onPick: chooser.pick }));
    lists.replaceChildren(...details(known.group, known.bookmarks, known.activity, chooser.pick));
  }

  // It comes from the store, so the rest of the page must not wait for it.
  async function loadActivity() {
    activityAt = Date.now();
    try {
      known.activity = await call(["groups", name, "activity"], { since: new Date(bounds().from).toISOString() });
    } catch (error) {
      note.textContent = `Activity is not shown: ${error.message}`;
    }
    draw();
  }

  async function refresh() {
    const group = (known.group = await call(["groups", name]));
    if (group.leader) known.bookmarks = await call(["groups", name, "bookmarks"]);
    note.textContent = outlook(group);
    tiles.replaceChildren(
      tile("State", group.state, toneOf(group.state)), tile("Lag", span(group.lag_seconds)),
      tile("Backlog", size(group.backlog_bytes)), tile("Writes", rate(group.write_rate)),
      tile("Journals", group.journal_nodes.join(", ") || "unknown"));
    draw();
    if (Date.now() - activityAt > ACTIVITY_MS) loadActivity();
  }

  const element = html("div", { class: "stack" }, html("div", { class: "row" }, html("h1", {}, name), note), tiles,
    card("Timeline", html("div", { class: "row" }, range, html("span", { class: "faint" }, "Click to pick a moment.")), drawing, legend()),
    chooser.element, lists);
  return { element, refresh };
}
