// @ts-check
// A search and its pages of results.

import { Problem } from "./api.js";
import { createBulletinItem } from "./bulletin.js";
import { getElement, getTypedElement, setText, updateNotice } from "./dom.js";
import { formatCount, formatError } from "./format.js";
import { readParameters, trimParameters } from "./search_form.js";
import { listLastSequences } from "./senders.js";

/** @import { Client } from "./api.js" */

const PAGE_SIZE = 50;

/** The state of one search. */
export class Query {
  #client;
  #parameters;
  resultCount = 0;
  hasMore = true;
  isTrimmed = false;
  isCanceled = false;
  allowsStale = false;
  /** True if some page did not state that it is complete. */
  mayBePartial = false;
  /** True if a gap may have had a matching bulletin. */
  hasLost = false;
  /** The trusted time by which the node had every bulletin, as of the first page. */
  completeThrough = "";
  /** @type {Set<string | undefined>} The keys whose last two intervals overlap. */
  overlappingKeys = new Set();

  /**
   * @param {Client} client
   * @param {URLSearchParams} filters
   */
  constructor(client, filters, pageSize = PAGE_SIZE) {
    this.#client = client;
    this.#parameters = new URLSearchParams([["limit", String(pageSize)], ...filters]);
    this.hasPaddedTopic = filters.getAll("topic").some((topic) => topic !== topic.trim());
  }

  /** Returns the next results. There are none only at the end, although the node may return an empty page earlier. */
  async loadResults() {
    while (this.hasMore && !this.isCanceled) {
      const page = await this.#requestPage();
      this.resultCount += page.bulletins.length;
      this.mayBePartial ||= !page.complete_through;
      this.hasLost ||= Boolean(page.lost);
      this.completeThrough ||= page.complete_through ?? "";
      for (const key of page.overlapping_keys ?? []) this.overlappingKeys.add(key);
      this.hasMore = Boolean(page.next_page_token);
      if (page.next_page_token) this.#parameters.set("page_token", page.next_page_token);
      else this.#parameters.delete("page_token");
      if (page.bulletins.length > 0) return page.bulletins;
      // Spaces around an ID, a key or a topic prefix are valid, but are more likely a result of copying.
      if (!this.hasMore && this.resultCount === 0 && trimParameters(this.#parameters)) this.hasMore = this.isTrimmed = true;
    }
    return [];
  }

  /** Accepts a partial answer from a node that refuses a complete one. The token of a partial page is valid only with allow_stale. */
  async #requestPage() {
    try {
      return await this.#client.queryBulletins(this.#parameters);
    } catch (error) {
      if (!(error instanceof Problem && ["no_quorum", "catching_up", "not_stored"].includes(error.code))) throw error;
      this.#parameters.set("allow_stale", "true");
      this.allowsStale = true;
      return this.#client.queryBulletins(this.#parameters);
    }
  }
}

/** @param {Query} query */
function describeCount({ resultCount, hasMore, mayBePartial }) {
  if (resultCount === 0 && mayBePartial) return "Unknown whether any bulletin matches";
  const count = `${formatCount(resultCount)} ${resultCount === 1 ? "result" : "results"}`;
  return hasMore ? `${count} so far` : mayBePartial ? `At least ${count}` : count;
}

/** @param {Query} query */
function describeScope({ mayBePartial, completeThrough, hasPaddedTopic, isTrimmed }) {
  return [
    !mayBePartial && `Complete through ${completeThrough.slice(0, 19).replace("T", " ")} UTC.`,
    hasPaddedTopic && "Topics match with or without the spaces around them.",
    isTrimmed && "Spaces around the topic prefix, the key and the ID were ignored.",
  ].filter(Boolean).join(" ");
}

export class Search {
  #client;
  #list = getElement("search-list");
  #state = getElement("search-state");
  #scope = getElement("search-scope");
  #error = getElement("search-error");
  #warning = getElement("search-warning");
  #loss = getElement("search-loss");
  #moreButton = getElement("load-more");
  /** @type {Query | undefined} */
  #query;

  /** @param {Client} client */
  constructor(client) {
    this.#client = client;
    const form = getTypedElement("search-form", HTMLFormElement);
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#startQuery(form);
    };
    getElement("search-topics").onkeydown = (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      form.requestSubmit();
    };
    this.#moreButton.onclick = () => {
      // A disabled or hidden button would lose the focus.
      if (this.#query && this.#moreButton.ariaDisabled !== "true") void this.#loadResults(this.#query);
    };
  }

  /** @param {NodeStatus} status */
  renderStatus(status) {
    const select = getTypedElement("search-sender", HTMLSelectElement);
    const listed = new Set([...select.options].map((option) => option.value));
    const names = [...listLastSequences(status).keys()];
    select.append(...names.filter((name) => !listed.has(name)).map((name) => new Option(name)));
  }

  /** @param {HTMLFormElement} form */
  #startQuery(form) {
    if (this.#query) this.#query.isCanceled = true;
    for (const element of [this.#list, this.#state, this.#scope]) element.replaceChildren();
    this.#moreButton.hidden = this.#warning.hidden = this.#loss.hidden = true;
    try {
      this.#query = new Query(this.#client, readParameters(form));
      void this.#loadResults(this.#query).then(() => this.#revealOutcome());
    } catch (error) {
      updateNotice(this.#error, formatError(error));
      this.#revealOutcome();
    }
  }

  /** On a small screen, the form fills the viewport. */
  #revealOutcome() {
    const outcome = this.#error.hidden ? (this.#list.firstElementChild ?? this.#state) : this.#error;
    outcome.scrollIntoView({ block: "nearest" });
  }

  /** @param {Query} query */
  async #loadResults(query) {
    this.#moreButton.ariaDisabled = "true";
    updateNotice(this.#error, "");
    setText(this.#state, "Searching…");
    const result = await query.loadResults().catch(formatError);
    if (query.isCanceled) return;
    this.#moreButton.ariaDisabled = "false";
    if (typeof result === "string") {
      updateNotice(this.#error, `The search failed: ${result}.`);
      setText(this.#state, query.resultCount > 0 ? describeCount(query) : "Search failed");
      return;
    }
    const items = result.map((bulletin) => createBulletinItem(this.#client, bulletin, query.overlappingKeys.has(bulletin.headers?.key)));
    this.#list.append(...items);
    if (document.activeElement === this.#moreButton) (items[0] ?? this.#list.lastElementChild)?.querySelector("button")?.focus();
    this.#moreButton.hidden = !query.hasMore;
    this.#warning.hidden = !query.mayBePartial || (query.hasLost && !query.allowsStale);
    setText(this.#state, describeCount(query));
    this.#loss.hidden = !query.hasLost;
    setText(this.#scope, describeScope(query));
  }
}
