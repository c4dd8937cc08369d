// @ts-check
// Sign-in, and the status polling that drives the dashboard.

import { Client, Problem, waitForDelay } from "./api.js";
import { getElement, getTypedElement, updateNotice, updatePill } from "./dom.js";
import { Feed } from "./feed.js";
import { formatError } from "./format.js";
import { MemberTable } from "./members.js";
import { Search } from "./search.js";
import { Summary } from "./summary.js";

const TOKEN_STORAGE_KEY = "quorate-token";
const POLL_INTERVAL_MS = 1000;
/** The fragment that tells the reloaded page why it asks for a token. */
const REVOKED_FRAGMENT = "#revoked";

/** @param {unknown} error */
function isUnauthorized(error) {
  return error instanceof Problem && error.status === 401;
}

/** Reloading discards all data and ends all requests. */
function signOut() {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  location.reload();
}

/** @param {string} token */
async function signIn(token) {
  // fetch rejects most of these characters, with a message about its own arguments.
  const [invalidCharacter] = token.match(/[^!-~]/u) ?? [];
  if (invalidCharacter) {
    const codePoint = invalidCharacter.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0");
    return showSignIn(`A token has only ASCII characters and no spaces, but this has ${invalidCharacter} (U+${codePoint}). Copy it without quotes.`);
  }
  const client = new Client(token);
  const requestTime = performance.now();
  const status = await client.getStatus().catch((error) => {
    if (!isUnauthorized(error)) return showSignIn(`Cannot sign in: ${formatError(error)}.`);
    sessionStorage.removeItem(TOKEN_STORAGE_KEY);
    showSignIn("This node does not accept that token.");
  });
  // The form may have been submitted twice.
  if (!status || !getElement("dashboard").hidden) return;
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  getElement("sign-in").hidden = true;
  getElement("dashboard").hidden = false;
  await runDashboard(client, status, requestTime);
}

/** @param {string} message */
function showSignIn(message) {
  updateNotice(getElement("sign-in-error"), message);
  getElement("sign-in").hidden = false;
  getTypedElement("token", HTMLInputElement).select();
}

/** @param {boolean} isSearchVisible */
function selectView(isSearchVisible) {
  for (const id of ["feed", "feed-state", "pause-feed"]) getElement(id).hidden = isSearchVisible;
  getElement("search").hidden = !isSearchVisible;
  getElement("show-feed").ariaPressed = String(!isSearchVisible);
  getElement("show-search").ariaPressed = String(isSearchVisible);
}

/**
 * Marks the dashboard as out of date, or as current if message is empty.
 * @param {string} message
 */
function setConnectionError(message) {
  updateNotice(getElement("connection-error"), message);
  getElement("dashboard").classList.toggle("stale", message !== "");
  if (message) updatePill(getElement("node-state"), { text: "No connection", tone: "error" });
}

/**
 * @param {Client} client
 * @param {NodeStatus} initialStatus
 * @param {number} initialRequestTime
 */
async function runDashboard(client, initialStatus, initialRequestTime) {
  const feed = new Feed(client);
  const views = [new Summary(), new MemberTable(), new Search(client), feed];
  for (const view of views) void view.renderStatus(initialStatus, initialRequestTime);
  for (;;) {
    await waitForDelay(POLL_INTERVAL_MS);
    try {
      const requestTime = performance.now();
      const status = await client.getStatus();
      for (const view of views) void view.renderStatus(status, requestTime);
      setConnectionError("");
    } catch (error) {
      if (isUnauthorized(error)) {
        location.hash = REVOKED_FRAGMENT;
        return signOut();
      }
      feed.renderConnectionError();
      setConnectionError(`Cannot get the node’s status: ${formatError(error)}. The values below are out of date. Retrying…`);
    }
  }
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  void signIn(getTypedElement("token", HTMLInputElement).value.trim());
};
getElement("sign-out").onclick = signOut;
getElement("show-feed").onclick = () => selectView(false);
getElement("show-search").onclick = () => selectView(true);

const storedToken = sessionStorage.getItem(TOKEN_STORAGE_KEY);
if (storedToken) void signIn(storedToken);
else showSignIn(location.hash === REVOKED_FRAGMENT ? "You were signed out, because this node no longer accepts your token." : "");
history.replaceState(null, "", location.pathname);
