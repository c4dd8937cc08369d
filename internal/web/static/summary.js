// @ts-check
// The masthead, the four summary tiles and the list of problems.

import { createElement, getElement, setText, updateChildren, updateNotice, updatePill } from "./dom.js";
import { formatCount, formatInterval } from "./format.js";
import { countDeliveredBulletins } from "./senders.js";

/** @import { Indicator } from "./dom.js" */
/** @typedef {Indicator & {unit?: string, detail: string}} Tile */

/** The delivery rate is the mean over this many status responses. */
const RATE_SAMPLE_COUNT = 5;

/** @type {Record<string, Indicator>} The problems of a node that connects to no member. */
const IDLE_STATES_BY_CODE = {
  key_removed: { text: "Not a member", tone: "error" },
  epoch_pending: { text: "Not a member yet", tone: "warning" },
  upgrade_required: { text: "Upgrade required", tone: "error" },
  upgrade_pending: { text: "Upgrade pending", tone: "warning" },
};

/**
 * @param {NodeStatus} status
 * @returns {Indicator}
 */
function describeHealth({ member, health }) {
  if (health.ready) return { text: "Ready", tone: "good" };
  if (!health.has_storage) return { text: "Storage unavailable", tone: "error" };
  // A follower sees the quorum only through its upstreams, and has no trusted time.
  if (!health.has_quorum) return { text: member ? "No quorum" : "No live upstream", tone: "error" };
  if (!member) return { text: "Catching up", tone: "warning" };
  if (!health.has_time) return { text: "No trusted time", tone: "error" };
  return { text: health.caught_up ? "Not ready" : "Catching up", tone: "warning" };
}

/**
 * @param {NodeStatus} status
 * @returns {Tile}
 */
function describeTime({ time: { now } }) {
  if (!now) return { text: "Unavailable", tone: "error", detail: "The node refuses time requests" };
  const { date, time, errorBound } = formatInterval(now);
  return { text: time, unit: errorBound, tone: "", detail: `${date} UTC, as of the latest update` };
}

/**
 * @param {NodeStatus} status
 * @returns {Tile}
 */
function describeMargin({ fault_margin: margin, fault_bound: bound }) {
  const tile = { text: String(margin).replace("-", "−"), unit: `of ${bound}` };
  if (margin < 0) return { ...tile, tone: "error", detail: "The fault bound is exceeded" };
  if (margin === 0) return { ...tile, tone: "warning", detail: "The group survives no further failure" };
  return { ...tile, tone: "", detail: `The group survives ${margin} more ${margin === 1 ? "failure" : "failures"}` };
}

/**
 * @param {NodeStatus} status
 * @returns {Tile}
 */
function describeQuorum({ peers, member_count: memberCount, quorum_size: quorumSize }) {
  const reachableCount = 1 + peers.filter((peer) => peer.reachable).length;
  return {
    text: formatCount(reachableCount),
    unit: `of ${formatCount(memberCount)}`,
    tone: reachableCount < quorumSize ? "error" : "",
    detail: `A quorum is ${formatCount(quorumSize)}`,
  };
}

/**
 * @param {string} id
 * @param {Tile} tile
 */
function renderTile(id, { text, unit, tone, detail }) {
  const tile = getElement(id);
  tile.className = `card ${tone}`;
  tile.querySelector(".value")?.replaceChildren(text, " ", createElement("small", "", unit));
  tile.querySelector(".detail")?.replaceChildren(detail);
}

/** @param {Diagnosis} problem */
function createProblemNotice({ severity, message, action }) {
  return createElement("p", `notice ${severity}`, createElement("strong", "", message), " ", action);
}

export class Summary {
  /** @type {{milliseconds: number, deliveredCount: number}[]} Oldest first, and at most RATE_SAMPLE_COUNT. */
  #samples = [];

  /** @param {NodeStatus} status */
  renderStatus(status) {
    const name = status.member || "follower";
    document.title = `${name} · quorate`;
    setText(getElement("node-name"), name);
    // A follower or a node outside the roster knows nothing of the members' nodes.
    const idleState = status.problems.map(({ code }) => IDLE_STATES_BY_CODE[code]).find(Boolean);
    for (const id of ["time-tile", "margin-tile", "quorum-tile", "members"]) getElement(id).hidden = !status.member || Boolean(idleState);
    setText(getElement("roster-digest"), `roster ${status.roster_digest.slice(0, 16)}`);
    getElement("roster-digest").title = status.roster_digest;
    updatePill(getElement("node-state"), idleState ?? describeHealth(status));
    renderTile("time-tile", describeTime(status));
    renderTile("margin-tile", describeMargin(status));
    renderTile("quorum-tile", describeQuorum(status));
    renderTile("delivery-tile", this.#describeDeliveries(status));
    const prefixes = status.read_topics?.map((prefix) => `“${prefix}”`).join(" or ");
    updateNotice(getElement("read-limit"), prefixes ? `Your token reads only topics that start with ${prefixes}. Newest and Search omit all others.` : "");
    updateChildren(getElement("problems"), status.problems.map(createProblemNotice));
  }

  /**
   * @param {NodeStatus} status
   * @returns {Tile}
   */
  #describeDeliveries(status) {
    const deliveredCount = countDeliveredBulletins(status);
    const milliseconds = performance.now();
    const [oldest] = this.#samples;
    this.#samples = [...this.#samples, { milliseconds, deliveredCount }].slice(-RATE_SAMPLE_COUNT);
    const rate = oldest && (1000 * Math.max(0, deliveredCount - oldest.deliveredCount)) / (milliseconds - oldest.milliseconds);
    return { text: formatCount(deliveredCount), tone: "", detail: rate === undefined ? "Measuring the rate…" : `${formatCount(rate)} a second` };
  }
}
