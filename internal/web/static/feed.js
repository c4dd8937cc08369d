// @ts-check
// The list of the newest bulletins. It follows the senders' sequences in the node's status,
// so its requests, memory and rendering cost do not depend on the delivery rate.

import { createBulletinItem } from "./bulletin.js";
import { getElement, updateNotice, updatePill } from "./dom.js";
import { formatError } from "./format.js";
import { BulletinLoader, loadNewestBulletins } from "./newest.js";
import { Query } from "./search.js";
import { listLastSequences } from "./senders.js";

/** @import { Client } from "./api.js" */
/** @import { Indicator } from "./dom.js" */

const MAX_BULLETIN_COUNT = 100;
/** The list is live only while the status that it reflects was requested at most this long ago. */
const MAX_LIVE_AGE_MS = 5000;
const RENDER_INTERVAL_MS = 250;

/**
 * @param {BulletinReference} reference
 * @param {BulletinReference | undefined} other
 */
function isSameBulletin({ sender, sequence }, other) {
  return sender === other?.sender && sequence === other.sequence;
}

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
  /** The gaps and the read topics in the previous status, as JSON. They determine which sequences the list may have. */
  #seenRestrictions = "";
  /** The value of Date.now() at the last tick. Unlike performance.now(), it advances while the computer sleeps. */
  #tickTime = Date.now();
  /** @type {BulletinLoader | undefined} The loader of the last update, if that failed. */
  #failedLoader;
  /** True if the node lacks bulletins that it can still fetch, and that can be newer than the listed ones. */
  #lacksSkipped = false;
  /** The number of the oldest rows in which bulletins below a lost one may belong. */
  #uncertainRowCount = 0;
  /** With read topics, a page token before which the list reflects all bulletins, or the empty string. */
  #endToken = "";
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
    // A follower stays connected during a restore of the group, and its sequences only rise.
    const restrictions = JSON.stringify([status.gaps, status.read_topics]);
    if (restrictions !== this.#seenRestrictions) this.#invalidateList();
    this.#seenRestrictions = restrictions;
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
    const hasFetchedAll = status.health.live && status.storage.unfetched_count === 0;
    const isRestart = generation !== this.#shown?.generation || (this.#lacksSkipped && hasFetchedAll);
    const ranges = [...lastSequences].map(([sender, lastSequence]) => ({
      sender,
      firstSequence: 1 + (isRestart ? 0 : (shownSequences.get(sender) ?? 0)),
      lastSequence,
    }));
    const newRanges = ranges.filter((range) => range.firstSequence <= range.lastSequence);
    let applyUpdate;
    if (isRestart || newRanges.length > 0) {
      applyUpdate = await (status.read_topics ? this.#searchNewest(status, isRestart) : this.#loadRanges(status, newRanges, isRestart));
    }
    if (this.#isPaused) return;
    const hadFocus = this.#list.contains(document.activeElement);
    if (isRestart) this.#list.replaceChildren();
    applyUpdate?.();
    while (this.#list.childElementCount > MAX_BULLETIN_COUNT) this.#list.lastElementChild?.remove();
    if (hadFocus) this.#recoverFocus();
    this.#shown = { status, requestTime, generation };
  }

  /**
   * Returns a function that adds the newest bulletins of ranges to the list.
   * @param {NodeStatus} status
   * @param {Parameters<typeof loadNewestBulletins>[1]} ranges
   * @param {boolean} isRestart
   */
  async #loadRanges(status, ranges, isRestart) {
    const loader = (this.#failedLoader = new BulletinLoader(this.#client, status, this.#failedLoader));
    const bulletins = await loadNewestBulletins(loader, ranges, MAX_BULLETIN_COUNT);
    this.#failedLoader = undefined;
    return () => {
      const prependedCount = this.#mergeBulletins(bulletins);
      this.#lacksSkipped = loader.hasSkipped || (this.#lacksSkipped && !isRestart);
      const remainingRowCount = isRestart ? 0 : Math.max(0, this.#uncertainRowCount - prependedCount);
      this.#uncertainRowCount = loader.hasLost ? MAX_BULLETIN_COUNT : remainingRowCount;
    };
  }

  /**
   * Returns a function that makes the list equal to the result of a search, unless it is already.
   * A token with read topics cannot follow sequences.
   * @param {NodeStatus} status
   * @param {boolean} isRestart
   */
  async #searchNewest(status, isRestart) {
    if (!isRestart && !(await this.#mayHaveNewBulletins())) return undefined;
    // Without a token, as at the node's limit of streams, each update searches.
    const endToken = status.health.live ? await this.#client.getEndToken().catch(() => "") : "";
    // allow_stale makes a node without a quorum answer at once.
    const parameters = new URLSearchParams({ order: "time_desc", allow_stale: "true" });
    const lastItem = isRestart ? null : this.#list.children.item(MAX_BULLETIN_COUNT - 1);
    const oldest = lastItem && this.#bulletinByItem.get(lastItem);
    if (oldest) parameters.set("from_time", oldest.interval.latest); // The node then reports no older gap.
    const query = new Query(this.#client, parameters, MAX_BULLETIN_COUNT);
    /** @type {Bulletin[]} */
    const bulletins = [];
    while (query.hasMore && bulletins.length < MAX_BULLETIN_COUNT) bulletins.push(...(await query.loadResults()));
    return () => {
      this.#replaceBulletins(bulletins);
      this.#endToken = endToken;
      this.#lacksSkipped = query.mayBePartial && (!query.hasLost || status.storage.unfetched_count > 0);
      this.#uncertainRowCount = query.hasLost ? MAX_BULLETIN_COUNT : 0;
    };
  }

  /** Returns false if the node has no readable bulletin after #endToken. */
  async #mayHaveNewBulletins() {
    if (!this.#endToken) return true;
    const parameters = new URLSearchParams({ page_token: this.#endToken, limit: "1", allow_stale: "true" });
    // A search is the remedy for an invalid token, and reports any other error.
    const page = await this.#client.queryBulletins(parameters).catch(() => undefined);
    return !page || page.bulletins.length > 0 || Boolean(page.next_page_token);
  }

  /**
   * Keeps the items of those bulletins that are listed already. Both are in time order.
   * @param {Bulletin[]} bulletins
   */
  #replaceBulletins(bulletins) {
    /** @param {Element} item */
    const findIndex = (item) => bulletins.findIndex((bulletin) => isSameBulletin(bulletin, this.#bulletinByItem.get(item)));
    for (const item of [...this.#list.children].filter((item) => findIndex(item) < 0)) item.remove();
    for (const [index, bulletin] of bulletins.entries()) {
      const item = this.#list.children.item(index);
      if (!item || findIndex(item) !== index) this.#insertBulletin(bulletin, item);
    }
  }

  /**
   * @param {Bulletin} bulletin
   * @param {Element | null} nextItem
   */
  #insertBulletin(bulletin, nextItem) {
    this.#bulletinByItem.set(this.#list.insertBefore(createBulletinItem(this.#client, bulletin), nextItem), bulletin);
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
      this.#insertBulletin(bulletin, nextItem);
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
