// What needs attention: one entry for each cause, in the cluster's own words and order.
import { card, filling, html, moment, redraw } from "./ui.js";

const MOST_LINKS = 8;

// The cluster puts commands between backticks.
const withCommands = (text) => text.split("`").map((part, index) => (index % 2 ? html("code", {}, part) : part));

function groupLinks(groups) {
  const link = (name) => [" ", html("a", { href: `#/group/${encodeURIComponent(name)}` }, name)];
  const more = groups.length > MOST_LINKS && ` and ${groups.length - MOST_LINKS} more`;
  return groups.length > 0 && [" Groups:", groups.slice(0, MOST_LINKS).map(link), more];
}

function entry({ cause, severity, fact, detail, remedy, since, deadline, groups }) {
  const left = deadline && Math.max(0, (Date.parse(deadline) - Date.now()) / 1000);
  return html("div", { class: `concern ${severity}`, "data-cause": cause },
    html("div", {}, html("strong", { class: severity === "problem" ? "bad" : "warn" }, withCommands(fact)),
      deadline && html("strong", {}, ` Journals ${filling(left)}.`)),
    html("div", {}, withCommands(remedy)),
    html("div", { class: "faint" }, `Since ${moment(since)}.`, groupLinks(groups), detail && ` (${detail})`));
}

// It is redrawn only when it changes, so that text stays selected.
export function attentionCard() {
  const list = html("div", { id: "attention" });
  const element = card("Needs attention", list);
  let drawn = null;
  function show(concerns) {
    element.hidden = concerns.length === 0;
    const entries = concerns.map(entry);
    const content = entries.map((each) => each.textContent).join("\n");
    if (content !== drawn) redraw(list, ...entries);
    drawn = content;
  }
  show([]);
  return { element, show };
}
