// @ts-check
// The list of the newest bulletins. It follows the senders' sequences in the node's status,
// so its requests, memory and rendering cost do not depend on the delivery rate.

import { createBulletinItem } from "./bulletin.js";
import { getElement, updateNotice, updatePill } from "./dom.js";
import { formatError } from "./format.js";
import { loadNewestBulletins } from "./newest.js";

/** @import { Client } from "./api.js" */
/** @import { Indicator } from "./dom.js" */

const MAX_BULLETIN_COUNT = 100;
/** The list is live only while the status that it reflects was requested at most this long ago. */
const MAX_LIVE_AGE_MS = 5000;
const RENDER_INTERVAL_MS = 250;

export class Feed {
  #client;
  #list = getElement("feed-list");
  /** @type {{status: NodeStatus, requestTime: number} | undefined} The status that the list reflects. */
  #shown;
  #isLoading = false;
  #isPaused = false;
  #isConnected = true;
  #loadError = "";

  /** @param {Client} client */
  constructor(client) {
    this.#client = client;
    const pauseButton = getElement("pause-feed");
    pauseButton.onclick = () => {
      this.#isPaused = !this.#isPaused;
      pauseButton.textContent = this.#isPaused ? "Resume" : "Pause";
      this.#renderState();
    };
    this.#renderState();
    setInterval(() => this.#renderState(), RENDER_INTERVAL_MS);
  }

  /**
   * @param {NodeStatus} status
   * @param {number} requestTime The value of performance.now() before status was requested.
   */
  async renderStatus(status, requestTime) {
    this.#isConnected = true;
    if (this.#isLoading || this.#isPaused) return;
    this.#isLoading = true;
    try {
      await this.#updateList(status, requestTime);
      this.#loadError = "";
    } catch (error) {
      this.#loadError = `Cannot load the newest bulletins: ${formatError(error)}. Retrying…`;
    }
    this.#isLoading = false;
    this.#renderState();
  }

  renderConnectionError() {
    this.#isConnected = false;
  }

  /**
   * Leaves existing items in place, so that they keep the focus and the scroll position.
   * @param {NodeStatus} status
   * @param {number} requestTime
   */
  async #updateList(status, requestTime) {
    // A change of the roster moves the senders' indexes.
    const shownSequences = new Map(this.#shown?.status.senders.map((sender) => [sender.member, sender.delivered_sequence]));
    const getShownSequence = (/** @type {string} */ member) => shownSequences.get(member) ?? this.#shown?.status.former_sequences?.[member] ?? 0;
    // A node that has lost its data reports lower sequences.
    const isRestart = status.senders.some((sender) => sender.delivered_sequence < getShownSequence(sender.member));
    const ranges = status.senders.map(({ member, delivered_sequence: lastSequence }) => ({
      sender: member,
      firstSequence: 1 + (isRestart ? 0 : getShownSequence(member)),
      lastSequence,
    }));
    const newRanges = ranges.filter((range) => range.firstSequence <= range.lastSequence);
    const bulletins = await loadNewestBulletins(this.#client, newRanges, MAX_BULLETIN_COUNT);
    if (this.#isPaused) return;
    if (isRestart) this.#list.replaceChildren();
    this.#list.prepend(...bulletins.map((bulletin) => createBulletinItem(this.#client, bulletin)));
    while (this.#list.childElementCount > MAX_BULLETIN_COUNT) this.#list.lastElementChild?.remove();
    this.#shown = { status, requestTime };
  }

  /** @returns {Indicator} */
  #describeState() {
    if (this.#isPaused) return { text: "Paused", tone: "" };
    if (!this.#isConnected) return { text: "Reconnecting", tone: "error" };
    if (this.#loadError) return { text: "Incomplete", tone: "error" };
    if (!this.#shown) return { text: "Loading", tone: "" };
    if (!this.#shown.status.health.live) return { text: "Not current", tone: "warning" };
    const age = performance.now() - this.#shown.requestTime;
    return age > MAX_LIVE_AGE_MS ? { text: "Behind", tone: "warning" } : { text: "Live", tone: "good" };
  }

  #renderState() {
    const state = this.#describeState();
    updatePill(getElement("feed-state"), state);
    updateNotice(getElement("feed-error"), this.#isConnected ? this.#loadError : "");
    getElement("feed-placeholder").hidden = state.tone !== "good"; // It claims that there is no bulletin.
  }
}
