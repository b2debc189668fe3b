// Login, routing and refreshing. A page is {element, refresh()}, and may have its own period.
import { groupPage } from "./group.js";
import { hostsPage } from "./hosts.js";
import { overviewPage } from "./overview.js";
import { call, card, html, listCard, moment, span } from "./ui.js";

const REFRESH_MS = 2000;
// A page is out of date once its refresh is this late.
const LATE_MS = 6000;
// Set until the node has cleared the cookie, which a script cannot.
const LOGGED_OUT = "logged-out";
const [main, nav, problem] = ["page", "nav", "problem"].map((id) => document.getElementById(id));
const age = html("span", { id: "age", class: "faint" });
let session = null;
let page = null;

const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

function auditPage() {
  const cells = (entry) => [moment(entry.time), `${entry.name} (${entry.role})`, entry.action, entry.detail];
  const { element, show } = listCard("Audit log", ["Time", "Who", "Action", "Detail"], cells, (entry) => cells(entry).join(" "));
  element.classList.add("tall");
  return { element, period: 30000, refresh: async () => show((await call(["audit"])).reverse()) };
}

function complain(text) {
  if (problem.textContent !== text) problem.textContent = text;
  problem.hidden = !text;
  main.classList.toggle("stale", Boolean(text && page));
}

// A node that is frozen gives no error, so this runs by the clock.
function showAge() {
  if (!page) return;
  age.textContent = page.updatedAt ? `Updated ${span(Math.max(1, Math.round((Date.now() - page.updatedAt) / 1000)))} ago` : "";
  const isLate = page.askedAt && Date.now() - page.askedAt > LATE_MS;
  const trouble = page.trouble ?? (isLate ? "This node is slow to answer." : "");
  complain(trouble && page.updatedAt ? `${trouble} What is shown is from ${moment(page.updatedAt)}.` : trouble);
}

function showLogin(reason = "") {
  session = page = null;
  complain(reason);
  nav.replaceChildren();
  const token = html("input", { id: "token", type: "password", "aria-label": "Token", required: "" });
  async function logIn(event) {
    event.preventDefault();
    const typed = token.value.replace(/[\s"'\u2018-\u201f\u200b]/g, "");
    if (!/^[!-~]{1,200}$/.test(typed)) return complain("That is not a token. Paste only what `varve token` prints.");
    try {
      session = await call(["session"], {}, { headers: { Authorization: `Bearer ${typed}` } });
      localStorage.removeItem(LOGGED_OUT);
      route();
    } catch (error) {
      complain(error.message);
    }
  }
  const help = html("p", {}, "Run ", html("code", {}, "varve token"), " with your own config, and paste what it prints.");
  const form = html("form", { class: "row", onsubmit: logIn }, token, html("button", {}, "Log in"));
  main.replaceChildren(html("div", { class: "login" }, card("Log in", help, form)));
  token.focus();
}

async function logOut() {
  localStorage.setItem(LOGGED_OUT, "yes");
  showLogin();
  while (localStorage.getItem(LOGGED_OUT)) {
    const isCleared = await call(["session"], {}, { method: "DELETE" }).catch(() => false);
    if (isCleared) return localStorage.removeItem(LOGGED_OUT);
    await pause(REFRESH_MS);
  }
}

// All tabs share one cookie.
const whyShutOut = (refusal) =>
  refusal.message.startsWith("this needs a token") ? "You were logged out, perhaps in another tab." : "Your token has expired or was revoked.";

async function keepFresh(shown) {
  for (; page === shown; await pause(shown.period ?? REFRESH_MS)) {
    if (document.hidden) continue;
    shown.askedAt = Date.now();
    try {
      await shown.refresh();
      Object.assign(shown, { updatedAt: shown.askedAt, trouble: null });
    } catch (error) {
      if (error.status === 401 && page === shown) return showLogin(`${whyShutOut(error)} Log in again to go on from here.`);
      shown.trouble = error.message;
    }
    shown.askedAt = null;
    showAge();
  }
}

function route() {
  if (!session) return showLogin();
  nav.replaceChildren(
    age,
    html("a", { href: "#/" }, "Overview"),
    html("a", { href: "#/hosts" }, "Hosts"),
    session.role === "admin" ? html("a", { href: "#/audit" }, "Audit log") : "",
    html("span", { class: "faint" }, `${session.name} (${session.role})`),
    html("button", { id: "log-out", onclick: logOut }, "Log out"),
  );
  const [, kind, name, point] = location.hash.split("/").map(unescape);
  if (kind === "group" && name) page = groupPage(name, session, point);
  else if (kind === "hosts") page = hostsPage();
  else page = kind === "audit" ? auditPage() : overviewPage();
  showAge();
  main.replaceChildren(page.element);
  keepFresh(page);
}

addEventListener("hashchange", route);
setInterval(showAge, 1000);
if (localStorage.getItem(LOGGED_OUT)) {
  logOut();
} else {
  session = await call(["session"]).catch(() => null);
  route();
}
