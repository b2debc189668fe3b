// Picks a moment, and shows the ways back to it.
import { apiUrl, call, card, html, size, table } from "./ui.js";

const STEPS = { "−1 min": -60e3, "−1 s": -1e3, "+1 s": 1e3, "+1 min": 60e3 };
const ASK_AGAIN_MS = 30000;
const UTC_TIME = /(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(?:\.\d+)?Z)/;

const isBookmark = (point) => point !== "latest" && /^[^-:][^:]*$/.test(point);

function command(text) {
  const copy = html("button", { onclick: () => navigator.clipboard.writeText(text) }, "Copy");
  return html("div", { class: "command row" }, html("code", {}, text), copy);
}

// A browser shows no reason for a failed download, so the first byte is tried beforehand.
function downloadButton(group, volume, point) {
  const url = apiUrl(["groups", group, "images", volume], { at: point });
  const note = html("span", { class: "bad" });
  async function onclick() {
    note.textContent = "";
    try {
      const trial = await fetch(url, { headers: { Range: "bytes=0-0" } });
      if (!trial.ok) throw new Error((await trial.json()).error);
      html("a", { href: url, download: "" }).click();
    } catch (error) {
      note.textContent = ` It cannot be downloaded now: ${error.message}`;
    }
  }
  return [html("button", { onclick }, "Download the image"), note];
}

// The cluster has checked these names, so they are safe in a shell.
function waysBack({ group, time, volumes, warnings }, point, { role }) {
  const mayRestore = role !== "viewer";
  const row = (volume) => [volume.name, size(volume.size), mayRestore ? downloadButton(group, volume.name, point) : ""];
  const at = `${group}@${point}`;
  return [
    html("p", { class: "good" }, `${time} can be restored.`),
    ...warnings.map((warning) => html("p", { class: "warn" }, warning)),
    html("div", { class: "scroll" }, table(["Volume", "Size then", ""], volumes.map(row))),
    ...(mayRestore ? [
      html("p", {}, "Run from it at once, copy it out, or take the live volumes back to it:"),
      command(`varve serve ${at} --listen unix:/tmp/${group}.sock --writable`),
      command(`varve restore ${at} --to ./${group}-${time.replaceAll(":", "")}`),
      command(`varve rollback ${at}`),
    ] : [html("p", { class: "faint" }, "To restore it, log in as an operator.")]),
  ];
}

export function picker(name, session, onPicked) {
  const input = html("input", { id: "point", "aria-label": "Point", placeholder: "A bookmark, -15m, latest, or a time", required: "" });
  const answer = html("div", { id: "answer" });
  let [asked, stepFrom, shown] = [0, NaN, null];
  const step = ([text, ms]) => html("button", { type: "button", onclick: () => pick(new Date(stepFrom + ms).toISOString()) }, text);
  const steps = html("span", { class: "row", hidden: "" }, Object.entries(STEPS).map(step));

  function refusal(message, point) {
    const part = (text, index) => (index % 2 && Date.parse(text) !== Date.parse(point) ? html("button", { onclick: () => pick(text) }, text) : text);
    const reason = html("p", { class: "bad" }, message.split(UTC_TIME).map(part));
    if (!message.includes("--or-earlier")) return [reason];
    return [reason, html("button", { id: "earlier", onclick: () => pickEarlier(point) }, "Take the last exact point before it")];
  }

  // Its position names it if its time cannot.
  async function pickEarlier(point) {
    const turn = ++asked;
    const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
    const found = await call(["groups", name, "point"], { at: point, zone, or_earlier: "true" }).catch(() => null);
    const named = found && (await call(["groups", name, "point"], { at: found.time }).then(() => found.time, () => `position:${found.position}`));
    if (turn === asked) pick(named ?? point);
  }

  // The node reads the point, so that the console and the commands agree on what a time is.
  async function ask(point) {
    const turn = ++asked;
    const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
    const found = await call(["groups", name, "point"], { at: point, zone }).catch((error) => ({ error }));
    if (turn !== asked || !answer.isConnected) return;
    // Once a bookmark is deleted, or names another moment, its position stands for the one that was picked.
    if (shown?.bookmark === point && (found.error ? found.error.status === 404 : found.time !== shown.time)) return ask(shown.point);
    // That `latest` was held back is not said again for its time.
    if (found.warnings) found.warnings = [...new Set([...(shown?.warnings ?? []).filter((text) => text.startsWith(`${name}@latest `)), ...found.warnings])];
    // A bookmark's name can be given to another moment, and its time may be one that the clocks cannot place.
    const fixed = found.error ? point : isBookmark(point) ? `position:${found.position}` : found.time;
    const verdict = found.error?.message ?? JSON.stringify(found);
    if (verdict !== shown?.verdict) answer.replaceChildren(...(found.error ? refusal(found.error.message, point) : waysBack(found, fixed, session)));
    shown = { point: fixed, bookmark: !found.error && isBookmark(point) ? point : null, time: found.time, verdict, warnings: found.warnings, at: Date.now() };
    stepFrom = Date.parse(found.time ?? (point.includes(":") ? point : ""));
    steps.hidden = Number.isNaN(stepFrom);
    // So the moment outlasts a reload and a new login.
    history.replaceState(null, "", `#/group/${encodeURIComponent(name)}/${encodeURIComponent(shown.bookmark ?? shown.point)}`);
    onPicked(found.time);
  }

  function pick(typed) {
    [input.value, shown] = [typed, null];
    answer.replaceChildren(html("p", { class: "faint" }, "Looking…"));
    return ask(typed.startsWith(`${name}@`) ? typed.slice(name.length + 1) : typed);
  }

  // An answer holds only until the group's verdicts change, or retention passes its moment.
  let verdicts = null;
  function follow({ gaps, spoiled, suspect, unproven }) {
    const now = JSON.stringify([gaps, spoiled, suspect, unproven]);
    verdicts ??= now; // The first are from before any answer.
    if (!shown || (now === verdicts && Date.now() - shown.at < ASK_AGAIN_MS)) return;
    [verdicts, shown.at] = [now, Date.now()];
    ask(shown.bookmark ?? shown.point);
  }

  const onsubmit = (event) => {
    event.preventDefault();
    pick(input.value.trim());
  };
  return { pick, follow, element: card("Pick a moment", html("form", { class: "row", onsubmit }, input, html("button", {}, "Look"), steps), answer) };
}
