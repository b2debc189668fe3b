import { attentionCard } from "./attention.js";
import { lineChart } from "./charts.js";
import { badge, call, card, html, listCard, outlook, rate, ratio, size, span, table, tile, toneOf } from "./ui.js";

const TREND_MS = 10000;

function tiles(status) {
  const count = (title, items, state) => {
    const tones = items.map((item) => toneOf(item.state));
    const figure = `${items.filter((item) => item.state === state).length} of ${items.length}`;
    return tile(title, figure, ["bad", "warn"].find((tone) => tones.includes(tone)) ?? "good");
  };
  const isLate = status.lag_seconds == null || status.lag_seconds > 300;
  // A node's count ends with it, and a silent node gives none. What is left may be little, and unlike the rest.
  const counted = status.nodes.reduce((sum, node) => sum + node.shipped_host_bytes, 0);
  return [
    count("Groups protected", status.groups, "protected"),
    count("Nodes up", status.nodes, "up"),
    tile("Lag", span(status.lag_seconds), isLate ? "bad" : ""),
    tile("Backlog", size(status.backlog_bytes)),
    Number.isNaN(counted) ? tile("Reduction", "unknown") : tile(`Reduction of ${size(counted)}`, ratio(status.reduction)),
  ];
}

function charts(trend) {
  return [
    card("Host writes", lineChart(trend, "write_rate", rate)),
    card("Lag", lineChart(trend, "lag_seconds", span)),
    card("Backlog", lineChart(trend, "backlog_bytes", size)),
    card("Reduction", lineChart(trend, "reduction", ratio)),
  ];
}

function groupCells(group) {
  const count = (list) => (group.unknown.includes(list) ? "unknown" : group[list].length);
  return [
    html("a", { href: `#/group/${encodeURIComponent(group.name)}` }, group.name),
    badge(group.state), count("volumes"), group.leader ?? "none", rate(group.leader ? group.write_rate : null),
    span(group.lag_seconds), size(group.backlog_bytes), count("gaps"), outlook(group),
  ];
}

function troubleFirst(groups) {
  const rank = (group) => ["bad", "warn", "good"].indexOf(toneOf(group.state));
  const urgency = (group) => (group.full_in_seconds == null ? 0 : 1);
  return groups.sort((one, other) => rank(one) - rank(other) || urgency(other) - urgency(one) || one.name.localeCompare(other.name, "en", { numeric: true }));
}

function nodeTable(nodes) {
  const journal = ({ journal_used_bytes: used, journal_size_bytes: max }) =>
    [html("meter", { value: used, max, high: 0.6 * max, optimum: 0 }), ` ${size(used)} of ${size(max)}`];
  const rows = nodes.map((node) => [
    node.name, badge(node.state), node.address, node.zone,
    ...(node.state === "down" ? ["", "", "", ""] : [journal(node), rate(node.write_rate), node.groups_led, span(node.clock_error_seconds)]),
  ]);
  return table(["Node", "State", "Address", "Zone", "Journal", "Writes", "Leads", "Clock error"], rows);
}

export function overviewPage() {
  const [attention, nodes] = [attentionCard(), html("div", {})];
  const [tileRow, chartRow] = ["tiles", "charts"].map((kind) => html("div", { class: kind }));
  let trendAt = 0;
  const groups = listCard("Groups", ["Group", "State", "Volumes", "Leader", "Writes", "Lag", "Backlog", "Gaps", ""], groupCells,
    (group) => [group.name, group.state, ...group.volumes.map((volume) => volume.host)].join(" "));
  const element = html("div", { class: "stack" }, attention.element, tileRow, chartRow, groups.element, card("Nodes", nodes));

  async function refresh() {
    const status = await call(["status"]);
    attention.show(status.attention);
    tileRow.replaceChildren(...tiles(status));
    groups.show(troubleFirst(status.groups));
    nodes.replaceChildren(nodeTable(status.nodes));
    if (Date.now() - trendAt < TREND_MS) return;
    chartRow.replaceChildren(...charts(await call(["trend"])));
    trendAt = Date.now();
  }
  return { element, refresh };
}
