import { moment, rate, svg } from "./ui.js";

const label = (x, y, text, anchor = "start") => svg("text", { x, y, "text-anchor": anchor }, text);
const tip = (text) => svg("title", {}, text);

function clockLabel(time, length) {
  const text = new Date(time).toISOString().replace("T", " ");
  if (length > 86400e3) return text.slice(5, 16);
  return text.slice(11, length > 1800e3 ? 16 : 19);
}

// The line breaks where a value is unknown.
export function lineChart(points, field, format) {
  const [width, top, bottom] = [280, 18, 92];
  const times = points.map((point) => Date.parse(point.time));
  const length = Math.max(1, times.at(-1) - times[0]);
  const highest = Math.max(0, ...points.map((point) => point[field] ?? 0));
  const path = points.map((point, i) => {
    if (point[field] == null) return "";
    const place = `${(width * (times[i] - times[0])) / length},${bottom - ((bottom - top) * point[field]) / (highest || 1)}`;
    return points[i - 1]?.[field] == null ? `M${place}h0` : `L${place}`;
  });
  return svg("svg", { viewBox: `0 0 ${width} 110`, role: "img", "aria-label": `Highest: ${format(highest)}` },
    [top, bottom].map((y) => svg("line", { class: "grid", x1: 0, x2: width, y1: y, y2: y })),
    label(0, top - 5, highest > 0 ? format(highest) : ""),
    svg("path", { class: "series", d: path.join("") }),
    points.length > 0 && [label(0, 107, clockLabel(times[0], length)), label(width, 107, `${clockLabel(times.at(-1), length)} UTC`, "end")]);
}

// Writes as bars, a band of what can be restored, and marks above them. `from` and `to` are in milliseconds.
export function timeline({ from, to, group, bookmarks, activity, picked, onPick, onHover }) {
  const [width, top, floor, band] = [1160, 40, 150, 14];
  const x = (time) => Math.min(width, Math.max(0, (width * (time - from)) / (to - from)));
  const shown = (time) => Date.parse(time) >= from && Date.parse(time) <= to;

  const stretch = (kind, name) => (range) => {
    const [start, end] = [Date.parse(range.from), range.to ? Date.parse(range.to) : to];
    if (end < from || start > to) return null;
    return svg("rect", { class: kind, x: x(start), width: Math.max(2, x(end) - x(start)), y: floor + 4, height: band },
      tip(`${name} from ${range.from} to ${range.to ?? "now"}`));
  };

  const unknownFrom = activity.to ? Date.parse(activity.to) : from;
  const step = activity.step_seconds * 1000;
  const totals = (field) => (activity.volumes[0]?.steps ?? []).map((_, i) =>
    activity.volumes.reduce((sum, volume) => sum + volume.steps[i][field], 0));
  const highest = Math.max(0, ...totals("bytes"));
  const bars = (kind, field) => totals(field).map((bytes, i) => {
    const start = Date.parse(activity.from) + i * step;
    const height = ((floor - top) * bytes) / highest;
    return bytes > 0 && svg("rect", { class: kind, x: x(start), width: (x(start + step) - x(start)) * 0.92, y: floor - height, height },
      tip(`${moment(start)}: ${rate(bytes / activity.step_seconds)}`));
  });

  const mark = (kind, time, point, text) => {
    const onclick = (event) => {
      event.stopPropagation();
      onPick(point);
    };
    const at = x(Date.parse(time));
    return shown(time) && svg("path", { class: kind, d: `M${at - 7},4h14l-6.5,12V${floor}h-1V16z`, onclick }, tip(text));
  };

  // Of bookmarks that would cover each other, a pinned one is drawn, or else the latest.
  const byPlace = new Map();
  for (const bookmark of bookmarks.filter((each) => shown(each.time))) {
    const place = Math.round(x(Date.parse(bookmark.time)) / 16);
    if (bookmark.pinned || !byPlace.get(place)?.pinned) byPlace.set(place, bookmark);
  }

  function timeUnder(event) {
    const box = event.currentTarget.getBoundingClientRect();
    return new Date(from + ((to - from) * (event.clientX - box.left)) / box.width).toISOString();
  }
  const pointing = {
    onclick: (event) => onPick(timeUnder(event)),
    onmousemove: (event) => onHover(timeUnder(event)),
    onmouseleave: () => onHover(null),
  };
  const ticks = [0, 1, 2, 3, 4, 5, 6].map((i) =>
    label((width * i) / 6, floor + band + 20, clockLabel(from + ((to - from) * i) / 6, to - from) + (i === 6 ? " UTC" : ""),
      { 0: "start", 6: "end" }[i] ?? "middle"));
  return svg("svg", { class: "timeline", viewBox: `0 0 ${width} ${floor + band + 26}`, role: "img", "aria-label": "Timeline", ...pointing },
    [top, floor].map((y) => svg("line", { class: "grid", x1: 0, x2: width, y1: y, y2: y })),
    highest > 0 && label(0, top - 5, rate(highest / activity.step_seconds)),
    unknownFrom < to && svg("rect", { class: "unshipped", x: x(unknownFrom), width: width - x(unknownFrom), y: top, height: floor - top },
      tip("The writes of this time are not known yet: they are drawn once they have been shipped")),
    bars("writes", "bytes"),
    bars("random", "incompressible_bytes"),
    group.restorable.map(stretch("restorable", "Restorable")),
    group.gaps.map(stretch("gap", "A gap")),
    group.spoiled.map(stretch("gap", "Damage may spoil these points")),
    [...byPlace.values()].map((bookmark) => mark("bookmark", bookmark.time, bookmark.name, `${bookmark.name}: ${bookmark.time}`)),
    activity.volumes.map((volume) => volume.suspicious.map(({ last_before: time }) =>
      mark("suspicion", time, time, `${volume.name} began to fill with what looks encrypted, after ${time}`))),
    picked && shown(picked) && svg("line", { class: "picked", x1: x(Date.parse(picked)), x2: x(Date.parse(picked)), y1: 0, y2: floor + band + 8 }),
    ticks);
}
