import { attentionCard } from "./attention.js";
import { timeline } from "./charts.js";
import { picker } from "./picker.js";
import { badge, call, card, exact, html, listCard, outlook, rate, size, span, tile, toneOf } from "./ui.js";

const ACTIVITY_MS = 15000;
const WINDOWS = { "All history": Infinity, "Last 3 days": 72 * 3600e3, "Last day": 86400e3, "Last hour": 3600e3, "Last 5 minutes": 300e3 };

function legend() {
  const keys = { writes: "writes", random: "writes that do not compress", restorable: "restorable", gap: "gap or damage", unshipped: "writes not known yet" };
  return html("div", { class: "row faint" },
    Object.entries(keys).map(([kind, text]) => html("span", {}, html("span", { class: kind }, "■ "), text)),
    html("span", {}, "▼ bookmark"), html("span", {}, html("span", { class: "suspicion" }, "▼ "), "suspected encryption"));
}

// The cluster writes times with nine decimals, so they compare as text.
function troubleAt(time, { gaps, spoiled, suspect, unproven }) {
  const isInside = ({ from, to }) => from < time && (!to || time < to);
  if (gaps.some(isInside)) return "in a gap";
  if (spoiled.some(({ from, to }) => from <= time && (!to || time <= to))) return "may be damaged";
  if (unproven.some(isInside)) return "unproven";
  return suspect.some(isInside) ? "with a warning" : "";
}

function details(pick) {
  const button = (text, point) => html("button", { onclick: () => pick(point) }, text);
  const suspicions = listCard("Began to fill with what looks encrypted", ["Volume", "After", ""],
    ({ name, time, point }) => [html("span", { class: "bad" }, name), exact(time), button("Pick the moment before", point ?? time)], ({ name }) => name);
  const pin = (bookmark) => (bookmark.pinned ? "pinned" : "");
  const bookmarks = listCard("Bookmarks", ["Name", "Time", "", ""],
    (bookmark) => [button(bookmark.name, bookmark.name), exact(bookmark.time), pin(bookmark), html("span", { class: "bad" }, bookmark.trouble)],
    (bookmark) => `${bookmark.name} ${exact(bookmark.time)} ${pin(bookmark)} ${bookmark.trouble}`);
  const volumes = listCard("Volumes", ["Volume", "Size", "Host", "State", "Splitter"],
    (volume) => [volume.name, size(volume.size), volume.host, badge(volume.condition), badge(volume.splitter)],
    (volume) => `${volume.name} ${volume.host} ${volume.condition} ${volume.splitter}`);
  const stretches = (title) =>
    listCard(title, ["From", "To"], ({ from, to }) => [exact(from), to ? exact(to) : "open"], ({ from }) => exact(from));
  const gaps = stretches("Gaps");
  // By the group's field. Each is shown only while it has entries.
  const caveats = {
    suspect: stretches("With a warning: a primary may have held bytes that history lacks"),
    unproven: stretches("Unproven: acknowledged writes may be missing"),
  };
  function show({ group, bookmarks: marks, knowsBookmarks, activity }) {
    const pinned = group.volumes.filter((volume) => volume.last_clean)
      .flatMap(({ name, last_clean, other_attacks }) => [last_clean, ...other_attacks].map((time) => ({ name, time })));
    const shipped = activity.volumes.flatMap(({ name, suspicious }) => suspicious.map((each) => ({ name, time: each.last_before, point: each.point })));
    const found = [...pinned, ...shipped.filter((one) => !pinned.some(({ name, time }) => name === one.name && time === one.time))];
    suspicions.element.hidden = found.length === 0;
    suspicions.show(found);
    bookmarks.show(marks.map((mark) => ({ ...mark, trouble: troubleAt(mark.time, group) })).reverse(), knowsBookmarks);
    volumes.show(group.volumes, !group.unknown.includes("volumes"));
    gaps.show([...group.gaps].reverse(), !group.unknown.includes("gaps"));
    for (const [field, list] of Object.entries(caveats)) {
      list.element.hidden = group[field].length === 0;
      list.show([...group[field]].reverse(), !group.unknown.includes(field));
    }
  }
  for (const list of [suspicions, ...Object.values(caveats)]) list.element.hidden = true;
  return { show, elements: [suspicions, bookmarks, volumes, gaps, ...Object.values(caveats)].map((list) => list.element) };
}

function describePolicy(policy) {
  const tiers = policy.keep.map((tier) => tier.calendar
    ? `, the last point of each ${tier.calendar} for ${tier.for}`
    : `, a point each ${span(tier.every_seconds)} for ${span(tier.for_seconds)}`);
  if (policy.keep.some((tier) => tier.calendar)) tiers.push(`, in ${policy.time_zone}`);
  const overload = policy.on_overload === "gap" ? `a gap after ${span(policy.max_stall_seconds)}` : "hosts are slowed";
  return `Keeps every write for ${span(policy.keep_all_seconds)}${tiers.join("")}; ${policy.copies} copies; on overload, ${overload}.`;
}

export function groupPage(name, session, point) {
  const known = { group: null, bookmarks: [], knowsBookmarks: false, activity: { volumes: [] }, picked: null };
  const attention = attentionCard();
  let [activityAt, isLoadingBookmarks] = [0, false];
  const [note, drawing] = [html("span", { class: "warn" }), html("div", {})];
  const tiles = html("div", { class: "tiles" });
  const [policy, hint, activityNote] = ["faint", "faint", "warn"].map((kind) => html("span", { class: kind }));
  const onHover = (time) => (hint.textContent = time ? `Click to pick ${exact(time)}.` : "Click to pick a moment.");
  onHover(null);
  const chooser = picker(name, session, (time) => {
    known.picked = time;
    draw();
  });
  const lists = details(chooser.pick);
  const range = html("select", { "aria-label": "Time shown", onchange: () => loadActivity() },
    Object.keys(WINDOWS).map((text) => html("option", {}, text)));

  function bounds() {
    const to = known.group.time ? Date.parse(known.group.time) : Date.now();
    const first = known.group.restorable[0] ? Date.parse(known.group.restorable[0].from) : to;
    return { from: Math.min(to - 10000, Math.max(first, to - WINDOWS[range.value])), to };
  }

  function draw() {
    drawing.replaceChildren(timeline({ ...known, ...bounds(), onPick: chooser.pick, onHover }));
    lists.show(known);
  }

  // It comes from the store, so the rest of the page must not wait for it.
  async function loadActivity() {
    activityAt = Date.now();
    try {
      known.activity = await call(["groups", name, "activity"], { since: new Date(bounds().from).toISOString() });
      activityNote.textContent = "";
    } catch (error) {
      activityNote.textContent = `Activity is not shown: ${error.message}`;
    }
    draw();
  }

  // They need the leader and etcd, and the page must say what is wrong without either.
  async function loadBookmarks() {
    isLoadingBookmarks = true;
    const marks = await call(["groups", name, "bookmarks"]).catch(() => null);
    Object.assign(known, { bookmarks: marks ?? known.bookmarks, knowsBookmarks: marks != null });
    isLoadingBookmarks = false;
    draw();
  }

  async function refresh() {
    const group = (known.group = await call(["groups", name]));
    if (body.hidden && point) chooser.pick(point);
    body.hidden = false;
    chooser.follow(group);
    if (!group.leader) known.knowsBookmarks = false;
    else if (!isLoadingBookmarks) loadBookmarks();
    attention.show(group.attention);
    note.textContent = outlook(group);
    policy.textContent = describePolicy(group.policy);
    tiles.replaceChildren(
      tile("State", group.state, toneOf(group.state)), tile("Lag", span(group.lag_seconds)),
      tile("Backlog", size(group.backlog_bytes)), tile("Writes", rate(group.leader ? group.write_rate : null)),
      tile("Journals", group.journal_nodes.join(", ") || "unknown"));
    draw();
    if (Date.now() - activityAt > ACTIVITY_MS) loadActivity();
  }

  const body = html("div", { class: "stack", hidden: "" }, attention.element, tiles,
    card("Timeline", html("div", { class: "row" }, range, hint, activityNote), drawing, legend()),
    chooser.element, lists.elements);
  const element = html("div", { class: "stack" }, html("div", { class: "row" }, html("h1", {}, name), policy, note), body);
  return { element, refresh };
}
