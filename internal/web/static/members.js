// @ts-check
// The table of members: each one's health, and its time source's interval around the agreed one.

import { createElement, getElement, setText, updateChildren } from "./dom.js";
import { computeWidthSeconds, formatCount, formatDuration, formatOffset } from "./format.js";

/** @import { Indicator } from "./dom.js" */
/** @typedef {{start: number, end: number}} Span */
/** @typedef {{sender: SenderStatus, peer?: PeerStatus, state: string, hasDuplicateKey: boolean, verdict?: string, span?: Span, misbehavior?: string, isRelay: boolean}} Member */

/** @type {Record<string, Indicator>} */
const INDICATORS_BY_VERDICT = {
  agrees: { text: "Healthy", tone: "good" },
  holdover: { text: "Holdover", tone: "warning" },
  unknown: { text: "No reading", tone: "" },
  disagrees: { text: "Wrong time", tone: "error" },
  suspect: { text: "Suspect source", tone: "warning" },
  unavailable: { text: "Source down", tone: "warning" },
  too_wide: { text: "Imprecise source", tone: "warning" },
  bad_counter: { text: "Bad counter", tone: "error" },
};

/** @type {Record<string, Indicator>} What a reachable member reports of itself. */
const INDICATORS_BY_STATE = {
  catching_up: { text: "Catching up", tone: "warning" },
  storage_unavailable: { text: "Disk failed", tone: "error" },
  no_quorum: { text: "No quorum", tone: "error" },
  time_unavailable: { text: "No trusted time", tone: "error" },
  source_failed: { text: "Source failed", tone: "warning" },
  fetching_history: { text: "Fetching history", tone: "warning" },
  history_incomplete: { text: "History incomplete", tone: "warning" },
  history_unavailable: { text: "History unavailable", tone: "error" },
  host_starved: { text: "Starved host", tone: "warning" },
  disk_slow: { text: "Slow disk", tone: "warning" },
  degraded: { text: "Degraded", tone: "warning" },
};

/**
 * @param {string} verdict
 * @returns {Indicator}
 */
function describeVerdict(verdict = "unknown") {
  return INDICATORS_BY_VERDICT[verdict] ?? { text: verdict, tone: "warning" };
}

/**
 * @param {Member} member
 * @returns {Indicator & {detail?: string}}
 */
function describeMember({ peer, state, hasDuplicateKey, verdict, misbehavior }) {
  if (misbehavior !== undefined) return { text: "Equivocated", tone: "error", detail: misbehavior };
  if (peer && !peer.reachable) return { text: "Unreachable", tone: "error", detail: `${peer.address}: ${peer.last_error ?? "no connection"}` };
  if (hasDuplicateKey) return { text: "Runs twice", tone: "error", detail: "Two processes use the member’s key." };
  const assessment = describeVerdict(verdict);
  // A faulty verdict is more specific than the member's own report of its source.
  if (["source_failed", "degraded"].includes(state) && verdict !== "holdover" && ["warning", "error"].includes(assessment.tone)) return assessment;
  if (state === "serving" && peer?.slow && !["warning", "error"].includes(assessment.tone)) {
    const detail = `Round trip ${formatDuration(peer.round_trip_seconds ?? 0)}, host delay ${formatDuration(peer.host_delay_seconds ?? 0)}`;
    return { text: "Slow", tone: "warning", detail };
  }
  return INDICATORS_BY_STATE[state] ?? assessment;
}

/**
 * Returns this node's key of INDICATORS_BY_STATE, or "serving". The list of problems has the cause of "degraded".
 * @param {NodeStatus} status
 */
function computeOwnState({ member, health, storage, problems, failed_members: failedMembers }) {
  if (!health.ready) {
    if (!health.has_storage) return "storage_unavailable";
    if (!health.has_quorum) return "no_quorum";
    return health.has_time ? "catching_up" : "time_unavailable";
  }
  if (storage.unfetched_count > 0) return "history_incomplete";
  if (failedMembers.includes(member)) return "degraded";
  return problems.find(({ code }) => ["host_starved", "disk_slow"].includes(code))?.code ?? "serving";
}

/**
 * Returns a source's own interval, in seconds from the agreed midpoint. The uncertainty of an offset
 * is the sum of two half-widths: the source's and the agreed interval's. Subtracting the latter
 * makes a bar touch the agreed band exactly when the source agrees.
 * @param {SourceStatus} source
 * @param {number} agreedHalfWidth
 * @returns {Span | undefined}
 */
function computeSpan({ offset }, agreedHalfWidth) {
  if (!offset) return undefined;
  const halfWidth = Math.max(0, offset.uncertainty_seconds - agreedHalfWidth);
  return { start: offset.seconds - halfWidth, end: offset.seconds + halfWidth };
}

/**
 * Returns the seconds from the center of the plot to its edge: 1, 2 or 5 times a power of ten. It
 * depends on the median source, so a lying source cannot flatten the others. It keeps
 * previousRange while that fits, so the axis does not jump between updates.
 * @param {number} agreedHalfWidth
 * @param {(Span | undefined)[]} spans
 * @param {number} previousRange
 */
function selectPlotRange(agreedHalfWidth, spans, previousRange) {
  const extents = spans.flatMap((span) => (span ? [Math.max(-span.start, span.end)] : []));
  const medianExtent = extents.sort((left, right) => left - right)[(extents.length - 1) >> 1] ?? 0;
  const minimumRange = 1.3 * Math.max(agreedHalfWidth, medianExtent, 1e-6);
  if (minimumRange <= previousRange && previousRange <= 4 * minimumRange) return previousRange;
  const decade = 10 ** Math.floor(Math.log10(minimumRange));
  return decade * ([1, 2, 5].find((factor) => factor * decade >= minimumRange) ?? 10);
}

class MemberRow {
  #name = createElement("th", "");
  #health = createElement("td", "");
  #sequence = createElement("td", "number");
  #bar = createElement("div", "bar");
  #label = createElement("span", "");
  #track = createElement("div", "", this.#bar, this.#label);
  #detail = createElement("p", "muted");
  #detailRow = createElement("tr", "member-detail", Object.assign(createElement("td", "", this.#detail), { colSpan: 4 }));
  elements = [createElement("tr", "", this.#name, this.#health, this.#sequence, createElement("td", "plot", this.#track)), this.#detailRow];

  /**
   * @param {Member} member
   * @param {number} plotRange
   */
  renderMember(member, plotRange) {
    const { sender, peer, isRelay } = member;
    const tags = [...(peer ? [] : ["self"]), ...(isRelay ? ["relay"] : [])].map((text) => createElement("span", "tag", text));
    updateChildren(this.#name, [createElement("span", "", sender.member), ...tags]);
    this.#name.title = peer ? `${sender.member}: ${peer.legal_name}, ${peer.address}` : `${sender.member}: this node`;
    const { text, tone, detail } = describeMember(member);
    setText(this.#health, text);
    this.#health.className = `health ${tone}`;
    setText(this.#detail, detail ?? "");
    this.#detailRow.hidden = !detail;
    setText(this.#sequence, formatCount(sender.delivered_sequence));
    this.#sequence.title = `${formatCount(sender.pending_count)} pending`;
    this.#renderSource(member, plotRange);
  }

  /**
   * Draws a bar, or a label with the offset if the interval is outside the plot.
   * @param {Member} member
   * @param {number} plotRange
   */
  #renderSource({ verdict, span }, plotRange) {
    const { start = 0, end = 0 } = span ?? {};
    const side = start > plotRange ? "ahead" : end < -plotRange ? "behind" : "";
    const midpoint = formatOffset((start + end) / 2);
    this.#track.className = `track ${describeVerdict(verdict).tone} ${side}`;
    this.#track.title = span ? `${formatOffset(start)} to ${formatOffset(end)}` : "No recent reading";
    setText(this.#label, { ahead: `${midpoint} →`, behind: `← ${midpoint}`, "": "" }[side]);
    this.#bar.hidden = !span || side !== "";
    this.#bar.style.setProperty("--start", String(Math.max(-1, start / plotRange)));
    this.#bar.style.setProperty("--end", String(Math.min(1, end / plotRange)));
  }
}

export class MemberTable {
  /** @type {MemberRow[]} In roster order. */
  #rows = [];
  #plotRange = 0;

  /** @param {NodeStatus} status */
  renderStatus(status) {
    if (this.#rows.length !== status.senders.length) {
      this.#rows = status.senders.map(() => new MemberRow());
      getElement("member-rows").replaceChildren(...this.#rows.flatMap((row) => row.elements));
    }
    const agreedHalfWidth = status.time.round ? computeWidthSeconds(status.time.round) / 2 : 0;
    const spans = status.time_sources.map((source) => computeSpan(source, agreedHalfWidth));
    this.#plotRange = selectPlotRange(agreedHalfWidth, spans, this.#plotRange);
    this.#renderAxis(agreedHalfWidth);
    const maxSequence = Math.max(0, ...status.senders.map((sender) => sender.delivered_sequence));
    getElement("members").style.setProperty("--sequence-length", String(formatCount(maxSequence).length));
    const peersByName = new Map(status.peers.map((peer) => [peer.member, peer]));
    const misbehaviorByName = new Map(status.misbehavior.map(({ member, description }) => [member, description]));
    status.senders.forEach((sender, index) => {
      const peer = peersByName.get(sender.member);
      const member = {
        sender,
        peer,
        state: peer?.state ?? computeOwnState(status),
        hasDuplicateKey: (peer ?? status).duplicate_key,
        verdict: status.time_sources[index]?.verdict,
        span: spans[index],
        misbehavior: misbehaviorByName.get(sender.member),
        isRelay: sender.member === status.relay,
      };
      this.#rows[index]?.renderMember(member, this.#plotRange);
    });
  }

  /** @param {number} agreedHalfWidth */
  #renderAxis(agreedHalfWidth) {
    getElement("members").style.setProperty("--agreed", String(agreedHalfWidth / this.#plotRange));
    const labels = [formatOffset(-this.#plotRange), "0", formatOffset(this.#plotRange)];
    updateChildren(getElement("plot-axis"), labels.map((label) => createElement("span", "", label)));
  }
}
