// @ts-check
// Finds the newest bulletins with short requests. A stream would hold one of the six connections
// that a browser shares between all tabs of a node, and would carry every bulletin of a busy group.

import { Problem } from "./api.js";
import { formatReference } from "./format.js";

/** @import { Client } from "./api.js" */
/** @typedef {{sender: string, firstSequence: number, lastSequence: number}} SequenceRange */

const MAX_PARALLEL_REQUEST_COUNT = 4;

/** Loads bulletins for one update of the list. It reuses those of a failed attempt, so that a retry continues it. */
export class BulletinLoader {
  #client;
  #hasUnfetched;
  #gaps;
  #reusable;
  /** @type {Map<string, Bulletin>} */
  #loaded = new Map();
  /** True once the node has refused a bulletin that its start from a checkpoint has skipped. */
  hasSkipped = false;
  /** True once the node has refused a lost bulletin, or a reader has passed a gap. */
  hasLost = false;

  /**
   * @param {Client} client
   * @param {NodeStatus} status
   * @param {BulletinLoader} [failedAttempt]
   */
  constructor(client, status, failedAttempt) {
    this.#client = client;
    this.#hasUnfetched = status.storage.unfetched_count > 0;
    this.#gaps = [...(status.gaps ?? [])].reverse();
    this.#reusable = failedAttempt ? failedAttempt.#loaded : new Map();
  }

  /**
   * Returns the greatest sequence up to limit that is in no gap. It is below range.firstSequence if range has none.
   * @param {SequenceRange} range
   * @param {number} limit
   */
  skipGaps({ sender, firstSequence }, limit) {
    for (const gap of this.#gaps) {
      if (gap.sender !== sender || limit < Math.max(firstSequence, gap.first_sequence) || limit > gap.last_sequence) continue;
      this.hasLost = true;
      limit = gap.first_sequence - 1;
    }
    return limit;
  }

  /**
   * Returns undefined for a skipped or lost bulletin.
   * @param {BulletinReference} reference
   * @returns {Promise<Bulletin | undefined>}
   */
  async loadBulletin(reference) {
    const key = formatReference(reference);
    try {
      const bulletin = this.#reusable.get(key) ?? (await this.#client.getBulletin(reference));
      this.#loaded.set(key, bulletin);
      return bulletin;
    } catch (error) {
      const code = error instanceof Problem ? error.code : "";
      if (this.#hasUnfetched && ["not_stored", "catching_up"].includes(code)) this.hasSkipped = true;
      else if (code === "not_stored") this.hasLost = true;
      else throw error;
      return undefined;
    }
  }
}

/** Reads one sender's range from its end. */
class BackwardReader {
  #loader;
  #range;
  #nextSequence;
  /** @type {Bulletin[]} Loaded and not yet taken, newest first. */
  bulletins = [];

  /**
   * @param {BulletinLoader} loader
   * @param {SequenceRange} range
   */
  constructor(loader, range) {
    this.#loader = loader;
    this.#range = range;
    this.#nextSequence = range.lastSequence;
  }

  /** Loads more at once from a sender that has supplied more. */
  async loadIfEmpty() {
    if (this.bulletins.length > 0) return;
    const { sender, firstSequence, lastSequence } = this.#range;
    const maxCount = Math.min(Math.max(1, lastSequence - this.#nextSequence), MAX_PARALLEL_REQUEST_COUNT);
    const sequences = [];
    while (sequences.length < maxCount && (this.#nextSequence = this.#loader.skipGaps(this.#range, this.#nextSequence)) >= firstSequence) {
      sequences.push(this.#nextSequence--);
    }
    const bulletins = await Promise.all(sequences.map((sequence) => this.#loader.loadBulletin({ sender, sequence })));
    // The range ends at a skipped or lost bulletin.
    if (bulletins.includes(undefined)) this.#nextSequence = firstSequence - 1;
    this.bulletins = bulletins.filter((bulletin) => bulletin !== undefined);
  }

  getLatestTime() {
    return this.bulletins[0]?.interval.latest ?? "";
  }
}

/**
 * Returns the newest maxCount bulletins of ranges, newest first, by merging the senders backward.
 * @param {BulletinLoader} loader
 * @param {SequenceRange[]} ranges
 * @param {number} maxCount
 */
export async function loadNewestBulletins(loader, ranges, maxCount) {
  const readers = ranges.map((range) => new BackwardReader(loader, range));
  for (let index = 0; index < readers.length; index += MAX_PARALLEL_REQUEST_COUNT) {
    await Promise.all(readers.slice(index, index + MAX_PARALLEL_REQUEST_COUNT).map((reader) => reader.loadIfEmpty()));
  }
  /** @type {Bulletin[]} */
  const bulletins = [];
  while (readers.length > 0 && bulletins.length < maxCount) {
    const reader = readers.reduce((newest, other) => (other.getLatestTime() > newest.getLatestTime() ? other : newest));
    const bulletin = reader.bulletins.shift();
    if (!bulletin) break;
    bulletins.push(bulletin);
    await reader.loadIfEmpty();
  }
  return bulletins;
}
