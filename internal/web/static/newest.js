// @ts-check
// Finds the newest bulletins with short requests. A stream would hold one of the six connections
// that a browser shares between all tabs of a node, and would carry every bulletin of a busy group.

/** @import { Client } from "./api.js" */
/** @typedef {{sender: string, firstSequence: number, lastSequence: number}} SequenceRange */

const MAX_PARALLEL_REQUEST_COUNT = 4;

/** Reads one sender's range from its end. */
class BackwardReader {
  #client;
  #range;
  #nextSequence;
  /** @type {Bulletin[]} Loaded and not yet taken, newest first. */
  bulletins = [];

  /**
   * @param {Client} client
   * @param {SequenceRange} range
   */
  constructor(client, range) {
    this.#client = client;
    this.#range = range;
    this.#nextSequence = range.lastSequence;
  }

  /** Loads more at once from a sender that has supplied more. */
  async loadIfEmpty() {
    if (this.bulletins.length > 0) return;
    const { sender, firstSequence, lastSequence } = this.#range;
    const start = this.#nextSequence;
    const length = Math.min(Math.max(1, lastSequence - start), MAX_PARALLEL_REQUEST_COUNT, start - firstSequence + 1);
    this.#nextSequence -= length;
    this.bulletins = await Promise.all(Array.from({ length }, (_, index) => this.#client.getBulletin({ sender, sequence: start - index })));
  }

  getLatestTime() {
    return this.bulletins[0]?.interval.latest ?? "";
  }
}

/**
 * Returns the newest maxCount bulletins of ranges, newest first. Queries have no descending order, so this merges the senders backward.
 * @param {Client} client
 * @param {SequenceRange[]} ranges
 * @param {number} maxCount
 */
export async function loadNewestBulletins(client, ranges, maxCount) {
  const readers = ranges.map((range) => new BackwardReader(client, range));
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
