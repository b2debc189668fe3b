import { badge, call, html, listCard, moment } from "./ui.js";

function volumeLine({ name, state, failure }) {
  const link = html("a", { href: `#/group/${encodeURIComponent(name.split("/")[0])}` }, name);
  return html("div", {}, link, state !== "running" && html("span", { class: "bad" }, `: ${failure ?? state}`));
}

export function hostsPage() {
  const cells = ({ name, state, last_heard: heard, version, volumes }) =>
    [name, badge(state), state === "running" ? "now" : heard ? moment(heard) : volumes.length > 0 ? "unknown" : "never", version ?? "", volumes.map(volumeLine)];
  const words = (host) => [host.name, host.state, host.version, ...host.volumes.map((volume) => volume.name)].join(" ");
  const { element, show } = listCard("Hosts", ["Host", "State", "Last heard", "Version", "Volumes"], cells, words);
  element.classList.add("tall");
  return { element, period: 5000, refresh: async () => show(await call(["hosts"])) };
}
