// @ts-check
// The list of the newest bulletins. It follows the senders' sequences in the node's status,
// so its requests, memory and rendering cost do not depend on the delivery rate.

import { Problem } from "./api.js";
import { createBulletinItem } from "./bulletin.js";
import { getElement, updateNotice, updatePill } from "./dom.js";
import { formatError } from "./format.js";
import { BulletinLoader, loadNewestBulletins } from "./newest.js";
import { listLastSequences } from "./senders.js";

/** @import { Client } from "./api.js" */
/** @import { Indicator } from "./dom.js" */

const MAX_BULLETIN_COUNT = 100;
/** The list is live only while the status that it reflects was requested at most this long ago. */
const MAX_LIVE_AGE_MS = 5000;
const RENDER_INTERVAL_MS = 250;

export class Feed {
  #client;
  #list = getElement("feed-list");
  /** @type {WeakMap<Element, Bulletin>} */
  #bulletinByItem = new WeakMap();
  /** @type {{status: NodeStatus, requestTime: number, generation: number} | undefined} The status that the list reflects. */
  #shown;
  /** It rises whenever a restore may have given the listed sequences to other bulletins. */
  #generation = 0;
  /** @type {Map<string, number>} The last sequences in the previous status, also during a pause. */
  #seenSequences = new Map();
  /** The value of Date.now() at the last tick. Unlike performance.now(), it advances while the computer sleeps. */
  #tickTime = Date.now();
  /** @type {BulletinLoader | undefined} The loader of the last update, if that failed. */
  #failedLoader;
  /** True if the node has refused a skipped bulletin, which can be newer than the listed ones of other senders. */
  #lacksSkipped = false;
  /** The number of the oldest rows in which bulletins below a lost one may belong. */
  #uncertainRowCount = 0;
  /** True once the node has refused a bulletin because of the token's read topics. */
  #hasReadTopics = false;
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
    getElement("detail").onclose = () => this.#recoverFocus();
    this.#renderState();
    setInterval(() => {
      this.#recordTick();
      this.#renderState();
    }, RENDER_INTERVAL_MS);
  }

  /** Focuses the list if the focused item, or the one that opened the dialog, has left it. */
  #recoverFocus() {
    if (!document.activeElement?.matches(":not(body, #detail *)")) this.#list.focus({ preventScroll: true });
  }

  /** A page that was suspended has missed the statuses of that time. */
  #recordTick() {
    const now = Date.now();
    if (now - this.#tickTime > MAX_LIVE_AGE_MS) this.#invalidateList();
    this.#tickTime = now;
  }

  #invalidateList() {
    this.#generation++;
    this.#failedLoader = undefined;
  }

  /**
   * @param {NodeStatus} status
   * @param {number} requestTime The value of performance.now() before status was requested.
   */
  async renderStatus(status, requestTime) {
    this.#isConnected = true;
    this.#recordTick();
    const lastSequences = listLastSequences(status);
    // A node that has lost its data reports lower sequences.
    if ([...this.#seenSequences].some(([sender, sequence]) => (lastSequences.get(sender) ?? 0) < sequence)) this.#invalidateList();
    this.#seenSequences = lastSequences;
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
    this.#invalidateList(); // Another history may answer next.
    this.#isConnected = false;
  }

  /**
   * Leaves existing items in place, so that they keep the focus and the scroll position.
   * @param {NodeStatus} status
   * @param {number} requestTime
   */
  async #updateList(status, requestTime) {
    const lastSequences = listLastSequences(status);
    const shownSequences = this.#shown ? listLastSequences(this.#shown.status) : new Map();
    const generation = this.#generation;
    const isRestart = generation !== this.#shown?.generation || (this.#lacksSkipped && status.storage.unfetched_count === 0);
    const ranges = [...lastSequences].map(([sender, lastSequence]) => ({
      sender,
      firstSequence: 1 + (isRestart ? 0 : (shownSequences.get(sender) ?? 0)),
      lastSequence,
    }));
    const newRanges = ranges.filter((range) => range.firstSequence <= range.lastSequence);
    const loader = (this.#failedLoader = new BulletinLoader(this.#client, status, this.#failedLoader));
    const bulletins = await this.#loadBulletins(loader, newRanges, isRestart);
    this.#failedLoader = undefined;
    if (this.#isPaused) return;
    const hadFocus = this.#list.contains(document.activeElement);
    if (isRestart) this.#list.replaceChildren();
    const prependedCount = this.#mergeBulletins(bulletins);
    while (this.#list.childElementCount > MAX_BULLETIN_COUNT) this.#list.lastElementChild?.remove();
    if (hadFocus) this.#recoverFocus();
    this.#lacksSkipped = loader.hasSkipped || (this.#lacksSkipped && !isRestart);
    const remainingRowCount = isRestart ? 0 : Math.max(0, this.#uncertainRowCount - prependedCount);
    this.#uncertainRowCount = loader.hasLost ? MAX_BULLETIN_COUNT : remainingRowCount;
    this.#shown = { status, requestTime, generation };
  }

  /**
   * Returns the bulletins to add, newest first. A token with read topics cannot follow sequences, so it searches.
   * @param {BulletinLoader} loader
   * @param {Parameters<typeof loadNewestBulletins>[1]} ranges
   * @param {boolean} isRestart
   */
  async #loadBulletins(loader, ranges, isRestart) {
    try {
      if (!this.#hasReadTopics || ranges.length === 0) return await loadNewestBulletins(loader, ranges, MAX_BULLETIN_COUNT);
    } catch (error) {
      if (!(error instanceof Problem && error.status === 403)) throw error;
      this.#hasReadTopics = true;
    }
    const page = await this.#client.queryBulletins(new URLSearchParams({ order: "time_desc", limit: `${MAX_BULLETIN_COUNT}` }));
    const shown = isRestart ? [] : [...this.#list.children].map((item) => this.#bulletinByItem.get(item));
    return page.bulletins.filter(({ sender, sequence }) => !shown.some((other) => other?.sender === sender && other.sequence === sequence));
  }

  /**
   * Inserts bulletins, which are newest first, below the items of other senders that are newer, as after a catch-up.
   * Returns the number of those that precede all earlier items.
   * @param {Bulletin[]} bulletins
   */
  #mergeBulletins(bulletins) {
    const firstItem = this.#list.firstElementChild;
    let nextItem = firstItem;
    let prependedCount = 0;
    for (const [index, bulletin] of bulletins.entries()) {
      const remainingSenders = new Set(bulletins.slice(index).map(({ sender }) => sender));
      for (; nextItem; nextItem = nextItem.nextElementSibling) {
        const shown = this.#bulletinByItem.get(nextItem);
        if (!shown || shown.interval.latest <= bulletin.interval.latest || remainingSenders.has(shown.sender)) break;
      }
      this.#bulletinByItem.set(this.#list.insertBefore(createBulletinItem(this.#client, bulletin), nextItem), bulletin);
      if (nextItem === firstItem) prependedCount++;
    }
    return prependedCount;
  }

  /** @returns {Indicator} */
  #describeState() {
    if (this.#isPaused) return { text: "Paused", tone: "" };
    if (!this.#isConnected) return { text: "Reconnecting", tone: "error" };
    if (this.#loadError) return { text: "Incomplete", tone: "error" };
    if (!this.#shown) return { text: "Loading", tone: "" };
    if (!this.#shown.status.health.live) return { text: "Not current", tone: "warning" };
    const age = performance.now() - this.#shown.requestTime;
    return age > MAX_LIVE_AGE_MS || this.#shown.generation !== this.#generation
      ? { text: "Behind", tone: "warning" }
      : { text: "Live", tone: "good" };
  }

  #renderState() {
    const state = this.#describeState();
    updatePill(getElement("feed-state"), state);
    updateNotice(getElement("feed-error"), this.#isConnected ? this.#loadError : "");
    const mayOmit = this.#lacksSkipped || this.#uncertainRowCount > 0;
    getElement("feed-skipped").hidden = !mayOmit;
    getElement("feed-placeholder").hidden = state.tone !== "good" || mayOmit; // It claims that there is no bulletin.
  }
}
