#!/usr/bin/env node
// @ts-check
// A second verifier of quorate's proofs and exports. It follows docs/formats.md, whose headings
// name the sections below, and needs only Node.js 20, or 22.15 for compressed archive files. It favors brevity over speed.
//
//   node verify.mjs [--cutoff TIME] [--require-complete] ROSTER FILE
//
// Prints each record as a line of JSON, then those that are only certified, an export's completeness, the cutoff
// report and the verdict. Exit code: 0 valid, 1 invalid, 2 usage error, failed input or output, unknown format version, or a roster of another branch.

import { Buffer, isUtf8 } from "node:buffer";
import { createHash, createPublicKey, verify } from "node:crypto";
import { closeSync, openSync, readFileSync, readSync, realpathSync, writeSync } from "node:fs";
import process from "node:process";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import zlib from "node:zlib";

/** @typedef {"valid" | "invalid" | "unreadable" | "unknown_version" | "other_branch"} Verdict */
/** @typedef {{earliest: bigint, latest: bigint}} Interval */
/** @typedef {{record: {sender: string, sequence: number}, interval: Interval, release: Interval | null, deliveredBy?: bigint, roster?: Roster}} Bulletin */
/** @typedef {(bulletin: Bulletin) => void} Visitor */

class Rejection extends Error {
  /** @param {string} message @param {Verdict} verdict */
  constructor(message, verdict) {
    super(message);
    this.verdict = verdict;
  }
}

/** @type {(condition: unknown, message: string, verdict?: Verdict) => asserts condition} */
const check = (condition, message, verdict = "invalid") => {
  if (!condition) throw new Rejection(message, verdict);
};

// ---- Notation ----

const TAG = { roster: 1, record: 2, opening: 3, batch: 4, ready: 5, block: 6, vote: 7, certificate: 8, confirmation: 16, closing: 20, checkpoint: 24, export: 32, epochExport: 33, epochArchive: 34, link: 48, timedBatch: 49 };
const NAME_PATTERN = /^[a-z0-9][a-z0-9._-]{0,62}$/;
const MAX_PAYLOAD_SIZE = 294912;

/** @param {Buffer[]} parts */
const concatBytes = (...parts) => Buffer.concat(parts);
/** @param {Buffer[]} parts */
const computeHash = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();
/** @param {number} tag */
const encodeDomain = (tag) => concatBytes(Buffer.from("quorate"), Buffer.of(1, tag));

/** @param {number} size in bytes @param {number} value */
function encodeUint(size, value) {
  check(Number.isSafeInteger(value) && value >= 0 && value < 256 ** size, `${value} is not an unsigned integer of ${size} bytes`);
  return Buffer.from(value.toString(16).padStart(2 * size, "0"), "hex");
}

/** @param {number} lengthSize in bytes @param {Buffer | string} field */
function encodeField(lengthSize, field) {
  check(typeof field === "string" || Buffer.isBuffer(field), `${JSON.stringify(field)} is not a string`);
  return concatBytes(encodeUint(lengthSize, Buffer.byteLength(field)), Buffer.from(field));
}

/** @template T @param {T[]} elements @param {(element: T) => Buffer} encodeElement @param {number} countSize in bytes */
function encodeList(elements, encodeElement, countSize = 4) {
  return Buffer.concat([encodeUint(countSize, requireArray(elements).length), ...elements.map(encodeElement)]);
}

class Reader {
  offset = 0;
  /** @param {Buffer} data */
  constructor(data) {
    this.data = data;
  }
  /** @param {number} size */
  readBytes(size) {
    check(size <= this.data.length - this.offset, `field of ${size} bytes at offset ${this.offset} is truncated`);
    return this.data.subarray(this.offset, (this.offset += size));
  }
  /** @param {string} name @param {number} size in bytes */
  readUint(name, size, minimum = 0, maximum = Number.MAX_SAFE_INTEGER) {
    const value = BigInt(`0x${this.readBytes(size).toString("hex")}`);
    check(minimum <= value && value <= maximum, `${name} is ${value}, expected ${minimum} to ${maximum}`);
    return Number(value);
  }
  /** @param {string} name @param {number} lengthSize in bytes @param {number} maxLength */
  readField(name, lengthSize, maxLength) {
    return this.readBytes(this.readUint(`length of ${name}`, lengthSize, 0, maxLength));
  }
  /** @param {string} name @param {number} lengthSize in bytes @param {number} maxLength */
  readText(name, lengthSize, maxLength) {
    const field = this.readField(name, lengthSize, maxLength);
    check(isUtf8(field), `${name} is not UTF-8`);
    return field.toString();
  }
  readTime() {
    return this.readBytes(8).readBigInt64BE();
  }
  readPositiveTime() {
    const time = this.readTime();
    check(time > 0n, `time is ${time}, expected one after 1970`);
    return time;
  }
  readInterval() {
    const interval = { earliest: this.readTime(), latest: this.readTime() };
    check(interval.earliest <= interval.latest, "interval is inverted");
    return interval;
  }
  /** @param {number} start @returns the bytes read since that offset */
  getBytesSince(start) {
    return this.data.subarray(start, this.offset);
  }
  requireEnd() {
    check(this.offset === this.data.length, `${this.data.length - this.offset} trailing bytes`);
  }
}

/** @template T @param {number} count @param {(index: number) => T} buildElement */
const buildArray = (count, buildElement) => Array.from({ length: count }, (_, index) => buildElement(index));

// ---- Time scale ----

/** @param {bigint} time */
function encodeTime(time) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64BE(time);
  return bytes;
}

/** @param {bigint} time */
function formatTime(time) {
  const fraction = ((time % 1_000_000_000n) + 1_000_000_000n) % 1_000_000_000n;
  return `${new Date(Number((time - fraction) / 1_000_000n)).toISOString().slice(0, 20)}${String(fraction).padStart(9, "0")}Z`;
}

/** @param {Interval} interval */
const formatInterval = ({ earliest, latest }) => ({ earliest: formatTime(earliest), latest: formatTime(latest) });

/** @param {string} text @returns null unless text is the text form of a time */
function parseTime(text) {
  const [, seconds, fraction] = /^(.{19})\.(\d{9})Z$/.exec(text) ?? [];
  const milliseconds = Date.parse(`${seconds}Z`);
  const time = Number.isNaN(milliseconds) ? 0n : BigInt(milliseconds) * 1_000_000n + BigInt(fraction);
  return formatTime(BigInt.asIntN(64, time)) === text ? time : null;
}

/** @param {string} text @returns the binary encoding */
function convertTime(text) {
  const time = parseTime(text);
  check(time !== null, `${JSON.stringify(text)} is not a time`);
  return encodeTime(time);
}

// ---- Signature acceptance rule ----

/** @typedef {[bigint, bigint, bigint]} Point projective X, Y, Z */

const P = 2n ** 255n - 19n;
const L = 2n ** 252n + 27742317777372353535851937790883648493n;
const D = reduceElement(-121665n * computePower(121666n, P - 2n));
const BASE_POINT = /** @type {Point} */ (decodePoint(Buffer.from(`58${"66".repeat(31)}`, "hex")));

/** @param {bigint} value */
function reduceElement(value) {
  return ((value % P) + P) % P;
}

/** @param {bigint} base @param {bigint} exponent */
function computePower(base, exponent) {
  return [...exponent.toString(2)].reduce((power, bit) => reduceElement(power * power * (bit === "1" ? base : 1n)), 1n);
}

/** @param {Buffer} bytes */
function decodeLittleEndian(bytes) {
  return BigInt(`0x${Buffer.from(bytes).reverse().toString("hex")}`);
}

/** @param {Buffer} bytes @returns {Point | null} null unless bytes are a canonical point */
function decodePoint(bytes) {
  const y = BigInt.asUintN(255, decodeLittleEndian(bytes));
  const sign = BigInt(bytes[31] >> 7);
  const square = reduceElement((y * y - 1n) * computePower(D * y * y + 1n, P - 2n));
  let x = computePower(square, (P + 3n) / 8n);
  if (reduceElement(x * x) !== square) x = reduceElement(x * computePower(2n, (P - 1n) / 4n));
  if (y >= P || reduceElement(x * x) !== square || (x === 0n && sign === 1n)) return null;
  return [x % 2n === sign ? x : P - x, y, 1n];
}

/** @param {Point} first @param {Point} second @returns {Point} */
function addPoints([x1, y1, z1], [x2, y2, z2]) {
  const z = (z1 * z2) % P;
  const e = (((D * x1 * x2) % P) * y1 * y2) % P;
  const [f, g] = [(z * z - e) % P, (z * z + e) % P];
  return [reduceElement(z * f * (x1 * y2 + y1 * x2)), reduceElement(z * g * (y1 * y2 + x1 * x2)), reduceElement(f * g)];
}

/** @param {Point} point @param {bigint} factor */
function multiplyPoint(point, factor) {
  /** @type {Point} */
  let product = [0n, 1n, 1n];
  for (const bit of factor.toString(2)) {
    product = addPoints(product, product);
    if (bit === "1") product = addPoints(product, point);
  }
  return product;
}

/** @param {Point} point */
const isIdentity = ([x, y, z]) => x === 0n && y === z;

/** @param {Buffer} key */
export function isValidKey(key) {
  const point = decodePoint(key);
  return point !== null && !isIdentity(point) && isIdentity(multiplyPoint(point, L));
}

/** @param {Buffer} key a valid key @param {Buffer} message @param {Buffer} signature */
export function isValidSignature(key, message, signature) {
  const publicKey = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: key.toString("base64url") } });
  if (verify(null, message, publicKey, signature)) return true;
  const [a, r, s] = [decodePoint(key), decodePoint(signature.subarray(0, 32)), decodeLittleEndian(signature.subarray(32))];
  if (a === null || r === null || s >= L) return false;
  const k = decodeLittleEndian(createHash("sha512").update(concatBytes(signature.subarray(0, 32), key, message)).digest()) % L;
  return isIdentity(multiplyPoint(addPoints(addPoints(r, multiplyPoint(a, k)), multiplyPoint(BASE_POINT, L - s)), 8n));
}

// ---- JSON documents ----

/** @param {Buffer} bytes @returns the same, or their UTF-8 form if they start with a byte order mark of UTF-16 */
function convertToUtf8(bytes) {
  const mark = bytes.toString("hex", 0, 2);
  if (bytes.length % 2 !== 0 || (mark !== "fffe" && mark !== "feff")) return bytes;
  const text = (mark === "fffe" ? bytes : Buffer.from(bytes).swap16()).toString("utf16le");
  check(!/\p{Surrogate}/u.test(text), "invalid UTF-16: the text has an unpaired surrogate", "unreadable");
  return Buffer.from(text);
}

/** @param {Buffer} file @param {number[]} versions @returns {any} */
function parseDocument(file, versions) {
  const bytes = convertToUtf8(file);
  const text = new TextDecoder().decode(bytes);
  // JSON.parse takes about 50 bytes for each value. Apart from headers, valid text has far fewer than one in 12 bytes.
  // Each distinct name takes far more, and only the at most 4,096 headers have names that the format does not define.
  let separatorCount = 0;
  const distinctNames = new Set();
  for (const [, string, colon] of text.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*"?)(\s*:)?|[[{,]/g)) {
    check(string !== undefined || ++separatorCount <= bytes.length / 12 + 2 ** 16, "document has more values than a valid one of its size");
    check(colon === undefined || distinctNames.add(string).size <= 2 ** 16, "document has more distinct names than a valid one");
  }
  let document;
  try {
    document = JSON.parse(text);
  } catch (error) {
    throw new Rejection(String(error), "unreadable");
  }
  check(bytes.length <= 2 ** 26 && document?.format_version !== undefined, "file is too large or has no format_version", "unreadable");
  check(versions.includes(document.format_version), `format_version is ${JSON.stringify(document.format_version)}, expected ${versions.join(" or ")}`, "unknown_version");
  check(isUtf8(bytes), "document is not UTF-8");
  // JSON.parse keeps the last of two members with one name, and rounds numbers, so check the tokens.
  /** @type {Set<string>[]} */
  const openObjects = [];
  for (const [token, string, colon] of text.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]|[\w.+-]+/g)) {
    if (token === "{") openObjects.push(new Set());
    else if (token === "}") openObjects.pop();
    else if (string === undefined) check(/^\d+$/.test(token) || (token === "true" && [...(openObjects.at(-1) ?? [])].at(-1) === "self_successor"), `${token} is not an unsigned integer`);
    else check(!/\p{Surrogate}/u.test(JSON.parse(string)), `${string} has an unpaired surrogate`);
    if (colon === undefined) continue;
    const names = openObjects[openObjects.length - 1];
    check(!names.has(JSON.parse(string)), `member ${string} appears twice`);
    names.add(JSON.parse(string));
  }
  return document;
}

/** @param {any} object @param {string} names separated by spaces @returns {any} object */
function requireMembers(object, names) {
  const actual = Object.keys(object ?? {}).sort();
  check(JSON.stringify(actual) === JSON.stringify(names.split(" ").sort()), `object has the members ${JSON.stringify(actual)}, expected ${names}`);
  return object;
}

/** @param {unknown} value @returns {any[]} */
function requireArray(value) {
  check(Array.isArray(value), `${JSON.stringify(value)} is not an array`);
  return value;
}

/** @param {any} value @returns {string} JSON with the members in one order */
const formatSorted = (value) =>
  JSON.stringify(value, (_, member) =>
    member && typeof member === "object" && !Array.isArray(member)
      ? Object.fromEntries(Object.entries(member).sort(([first], [second]) => (first < second ? -1 : 1)))
      : member,
  );

/** @param {string} name @param {unknown} actual @param {unknown} expected */
function requireEqual(name, actual, expected) {
  check(formatSorted(actual) === formatSorted(expected), `${name} is ${formatSorted(actual)}, expected ${formatSorted(expected)}`);
}

/** @param {unknown} text @param {number | null} size in bytes, or null for any size but 0 */
function decodeHex(text, size = 32) {
  check(typeof text === "string" && new RegExp(`^([0-9a-f]{2}){${size ?? "1,"}}$`).test(text), `${JSON.stringify(text)} is not hexadecimal of the expected size`);
  return Buffer.from(text, "hex");
}

// ---- Roster ----

const LIMIT_RANGES = Object.entries({
  max_stamp_width_ns: [1e9, 3600e9],
  max_reading_width_ns: [1e6, 60e9],
  block_lifetime_ns: [1e8, 60e9],
  window_bytes: [MAX_PAYLOAD_SIZE, 2 ** 22],
  sender_bytes_per_second: [2 ** 10, 2 ** 32],
});

/** @param {any} object @param {string[]} names @returns those that object has, each after a space */
const listPresent = (object, ...names) => names.map((name) => (object?.[name] === undefined ? "" : ` ${name}`)).join("");

/** @param {unknown} address */
function isValidAddress(address) {
  const [, port] = (typeof address === "string" && /^(?:[\w.%-]{1,253}|\[[\w.:%-]{1,253}\]):(\d+)$/.exec(address)) || [];
  return Number(port) >= 1 && Number(port) <= 65535;
}

/** A malformed roster file gives no verdict. One whose signatures fail is invalid. @param {Buffer} bytes */
export function readRoster(bytes) {
  let roster;
  try {
    check(convertToUtf8(bytes).length <= 2 ** 24, "file is too large");
    const { format, format_version: version, predecessors, ...form } = parseDocument(bytes, [1, 2]);
    check(format === "quorate-roster", "file is not a roster");
    check(predecessors === undefined || requireArray(predecessors).length > 0, "predecessors is empty");
    roster = /** @type {Roster} */ ([...(predecessors ?? []), form].reduce((previous, epoch) => new Roster(epoch, previous, false), null));
    requireEqual("format_version", version, Math.max(...roster.epochs.map((epoch) => epoch.version)));
  } catch (error) {
    throw new Rejection(`roster: ${/** @type {Error} */ (error).message}`, "unreadable");
  }
  roster.epochs.forEach((epoch) => epoch.verifyIdentitySignatures());
  return roster;
}

class Roster {
  /** @type {Roster[]} from epoch 1 to this one */
  epochs = [];
  /** @type {any[]} */
  members = [];
  /** @type {{member: any, signature: Buffer | null}[]} the signatures and approvals by identity keys, null where one is missing */
  identitySignatures = [];
  approvalCount = 0;
  /** Checks all but identitySignatures. @param {any} file one epoch's object @param {Roster | null} predecessor @param {boolean} isEvidence */
  constructor(file, predecessor, isEvidence) {
    /** @type {boolean} */
    this.isSelfSuccessor = predecessor !== null && file.self_successor === true;
    const optionalNames = !predecessor ? ["start"] : ["previous_closing", ...(this.isSelfSuccessor ? ["self_successor", "sequence_floor", "losses"] : ["approvals"])];
    requireMembers(file, `cluster_id epoch previous_digest limits members${listPresent(file, "protocol", ...optionalNames)}`);
    requireMembers(file.limits, LIMIT_RANGES.map(([name]) => name).join(" ") + listPresent(file.limits, "stamp_window_ns"));
    const members = requireArray(file.members);
    this.epochs = (predecessor?.epochs ?? []).concat(this);
    this.members = members;
    /** @type {string[]} */
    this.names = members.map((member) => member.name);
    this.nodeKeys = members.map((member) => decodeHex(member.node_key));
    this.clusterId = decodeHex(file.cluster_id);
    this.limits = file.limits;
    this.maxStampWidth = file.limits.max_stamp_width_ns;
    this.blockLifetime = file.limits.block_lifetime_ns;
    /** @type {number} 0 in a three-phase epoch */
    this.stampWindow = file.limits.stamp_window_ns ?? 0;
    this.isTwoPhase = file.limits.stamp_window_ns !== undefined;
    check(this.isTwoPhase ? this.stampWindow > 0 && 2 * this.stampWindow <= Math.min(this.maxStampWidth, file.limits.block_lifetime_ns) : !predecessor?.isTwoPhase, "stamp_window_ns is 0, above half of max_stamp_width_ns or block_lifetime_ns, or only in the predecessor");
    this.faultBound = Math.floor((members.length - 1) / 3);
    this.quorumSize = Math.floor((members.length + this.faultBound) / 2) + 1;
    /** @type {number} */
    this.floor = file.sequence_floor ?? 0;
    /** @type {Loss[]} */
    this.losses = requireArray(file.losses ?? []);
    this.start = file.start === undefined ? null : convertTime(file.start).readBigInt64BE();
    check((this.start ?? 1n) > 0n && (file.sequence_floor === undefined || this.floor > 0) && (file.losses === undefined || this.losses.length > 0), "start, sequence_floor or losses is zero or empty");
    const optionalTerms = this.start !== null ? [Buffer.of(1), encodeTime(this.start)] : this.isSelfSuccessor ? [Buffer.of(2), encodeUint(8, this.floor), encodeList(this.losses, encodeLoss)] : [];
    if (this.isTwoPhase) optionalTerms.push(Buffer.of(3), encodeUint(8, this.stampWindow));
    /** @type {number} */
    this.protocol = file.protocol ?? 0;
    check(file.protocol === undefined || (Number.isInteger(this.protocol) && this.protocol > 5 && this.protocol < 2 ** 32 && this.isTwoPhase), "protocol is not 6 to 2^32 - 1, or lacks stamp_window_ns");
    const previousProtocol = this.epochs.at(-2)?.protocol ?? this.protocol;
    check(this.protocol === previousProtocol || (this.isSelfSuccessor && this.protocol > previousProtocol), "protocol differs from the predecessor's, except by a self-successor that raises it");
    if (this.protocol > 0) optionalTerms.push(Buffer.of(4), encodeUint(8, this.protocol));
    this.version = optionalTerms.length > 0 ? 2 : 1;
    this.digest = computeHash(
      Buffer.from("quorate"), Buffer.of(this.version, TAG.roster), this.clusterId, encodeUint(8, file.epoch), decodeHex(file.previous_digest),
      ...LIMIT_RANGES.map(([name]) => encodeUint(8, file.limits[name])),
      encodeList(members, (member) =>
        concatBytes(encodeField(1, member.name), encodeField(1, member.legal_name), decodeHex(member.identity_key), decodeHex(member.node_key))),
      ...optionalTerms,
    );
    check(members.length >= 1 && members.length <= 4096, `roster has ${members.length} members, expected 1 to 4096`);
    check(file.epoch === this.epochs.length && decodeHex(file.previous_digest).equals(predecessor?.digest ?? Buffer.alloc(32)) &&
      this.clusterId.equals(this.epochs[0].clusterId), "wrong predecessor: epoch, previous_digest or cluster_id does not follow from it");
    for (const [name, [low, high]] of LIMIT_RANGES) check(low <= file.limits[name] && file.limits[name] <= high, `${name} is not ${low} to ${high}`);
    const keys = members.flatMap((member) => [member.identity_key, member.node_key]);
    check(new Set(keys).size === keys.length && new Set(this.names).size === members.length, "roster has a name or a key twice");
    check(keys.every((key) => isValidKey(decodeHex(key))), "roster has an invalid key");
    for (const member of members) {
      const previous = predecessor?.members.find(({ name }) => name === member.name);
      const needsSignature = ["legal_name", "identity_key", "node_key"].some((field) => previous?.[field] !== member[field]);
      requireMembers(member, `name legal_name identity_key node_key${isEvidence ? "" : " address"}${needsSignature ? listPresent(member, "signature") : ""}`);
      check(isEvidence || isValidAddress(member.address), `address of ${JSON.stringify(member.name)} is not HOST:PORT`);
      check(NAME_PATTERN.test(member.name) && member.legal_name !== "", `member ${JSON.stringify(member.name)} has an invalid name or legal_name`);
      if (needsSignature) this.identitySignatures.push({ member, signature: member.signature === undefined ? null : decodeHex(member.signature, 64) });
    }
    /** @type {Closing | null} the end of the predecessor's epoch */
    this.previousClosing = predecessor && verifySuccession(predecessor, this, file, isEvidence);
  }
  verifyIdentitySignatures() {
    for (const { member, signature } of this.identitySignatures) {
      check(signature && isValidSignature(decodeHex(member.identity_key), this.encodePrefix(TAG.roster), signature), `roster signature of ${member.name} is missing or invalid`);
    }
    const isClosed = this.previousClosing?.heads.every((head) => this.floor === 0 || head.last_sequence <= this.floor);
    check(!this.isSelfSuccessor || isClosed, "self-successor has no closing, or one with a head above sequence_floor");
    const quorumSize = this.isSelfSuccessor ? 0 : (this.epochs.at(-2)?.quorumSize ?? 0);
    check(this.approvalCount >= quorumSize, `roster has ${this.approvalCount} approvals, expected ${quorumSize}`);
  }
  /** @returns {number} the greatest floor up to this epoch */
  getSequenceFloor() {
    return Math.max(...this.epochs.map(({ floor }) => floor));
  }
  /** @param {number} tag */
  encodePrefix(tag) {
    return concatBytes(encodeDomain(tag), this.digest);
  }
  /** @param {string} name */
  encodeMember(name) {
    check(this.names.includes(name), `${JSON.stringify(name)} is not a member`);
    return encodeUint(2, this.names.indexOf(name));
  }
  /** @param {Reader} reader */
  readMember(reader) {
    return reader.readUint("member", 2, 0, this.names.length - 1);
  }
  /** @param {number} member @param {Buffer} message @param {Buffer} signature */
  verifySignature(member, message, signature) {
    check(isValidSignature(this.nodeKeys[member], message, signature), `signature of ${this.names[member]} is invalid`);
  }
}

// ---- Epochs ----

/** @typedef {{sender: string, height: number, last_sequence: number, digest: string}} ClosingHead */
/** @typedef {{heads: ClosingHead[], pins: Buffer[], expiry: bigint, stamp: Interval}} Closing */

/** @param {Roster} previous @param {Roster} roster @param {any} form of roster @param {boolean} isEvidence @returns {Closing | null} */
function verifySuccession(previous, roster, { approvals, previous_closing: closing }, isEvidence) {
  const removedCount = previous.names.filter((name) => !roster.names.includes(name)).length;
  check(removedCount < previous.quorumSize - previous.faultBound, "too many members are removed");
  check(approvals === undefined || requireArray(approvals).length > 0, "approvals is empty");
  const approvers = requireArray(approvals ?? []).map((approval) => previous.names.indexOf(requireMembers(approval, "member signature").member));
  check(approvers.every((approver, index) => approver > (approvers[index - 1] ?? -1)), "approvals are not by members of the predecessor, in their order");
  if (roster.isSelfSuccessor) verifySelfSuccession(previous, roster);
  check(!isEvidence || roster.isSelfSuccessor || approvers.length === previous.quorumSize, `roster has ${approvers.length} approvals, expected ${previous.quorumSize}`);
  roster.approvalCount = approvers.length;
  approvers.forEach((approver, index) => roster.identitySignatures.push({ member: previous.members[approver], signature: decodeHex(approvals[index].signature, 64) }));
  if (closing === undefined && !isEvidence) return null;
  /** @type {ClosingHead[]} */
  const heads = requireArray(requireMembers(closing, `heads expiry votes${listPresent(closing, "pins")}`).heads).map((head) => requireMembers(head, "sender height last_sequence digest"));
  requireEqual("senders of the closing", heads.map(({ sender }) => sender), previous.names);
  const pins = closing.pins === undefined ? [] : requireArray(closing.pins).map((pin) => decodeHex(pin));
  check(closing.pins === undefined || pins.length === heads.length, `closing has ${pins.length} pins, expected ${heads.length}`);
  const digest = computeHash(previous.encodePrefix(TAG.closing), roster.digest,
    ...heads.map((head) => concatBytes(encodeUint(8, head.height), encodeUint(8, head.last_sequence), decodeHex(head.digest))), ...pins);
  const confirmations = heads.filter(({ height }) => height > 0).map((head) => computeHash(previous.encodePrefix(TAG.confirmation), decodeHex(head.digest)));
  const entries = [digest, ...confirmations].map((entry) => entry.toString("hex"));
  const certificate = convertCertificate(previous, { relay: previous.names[0], expiry: closing.expiry, entries, votes: closing.votes });
  check(certificate.votes.length === previous.quorumSize && certificate.votes.every((vote) => vote.rejected.length === 0), "closing does not have exactly q votes that reject nothing");
  return { heads, pins, expiry: convertTime(closing.expiry).readBigInt64BE(), stamp: computeStamp(previous, certificate, digest) };
}

/** @typedef {{epoch: number, sender: string, after_height: number, after_sequence: number, after_digest: string, last_height: number, last_sequence: number}} Loss */
/** @typedef {{sender: string, first_sequence: number, last_sequence: number}} SenderRange */

/** @param {any} form */
function encodeLoss(form) {
  const loss = requireMembers(form, "epoch sender after_height after_sequence after_digest last_height last_sequence");
  return concatBytes(encodeUint(8, loss.epoch), encodeField(1, loss.sender), encodeUint(8, loss.after_height), encodeUint(8, loss.after_sequence),
    decodeHex(loss.after_digest), encodeUint(8, loss.last_height), encodeUint(8, loss.last_sequence));
}

/** @param {Roster} previous @param {Roster} roster */
function verifySelfSuccession(previous, roster) {
  const stampWindow = previous.stampWindow || (previous.names.length <= 100 ? 8e6 : 50e6);
  const [actual, expected] = [roster, { members: previous.members, limits: { ...previous.limits, stamp_window_ns: stampWindow } }].map(({ limits, members }) => [limits, members.map((member) => [member.name, member.legal_name, member.identity_key, member.node_key])]);
  check(formatSorted(actual) === formatSorted(expected), "self-successor differs from its predecessor in its members or limits");
  check(roster.floor === 0 || roster.floor > previous.getSequenceFloor(), "sequence_floor is not above the earlier ones");
  roster.losses.forEach((loss, index) => {
    const earlier = roster.losses[index - 1];
    check(!earlier || (loss.epoch - earlier.epoch || compareText(loss.sender, earlier.sender) || loss.after_height - earlier.after_height) > 0, "losses are out of order");
    check(previous.epochs[loss.epoch - 1]?.names.includes(loss.sender) && loss.after_height < loss.last_height && loss.after_sequence <= loss.last_sequence, `loss ${index} names no links`);
  });
}

/** @param {string} sender @param {number} first @param {number} last @returns {SenderRange[]} one range, or none if it is empty */
const buildRanges = (sender, first, last) => (first > 0 && first <= last ? [{ sender, first_sequence: first, last_sequence: last }] : []);

/** @param {SenderRange[]} ranges @param {SenderRange[]} removed */
const subtractRanges = (ranges, removed) => removed.reduce((rest, { sender, first_sequence: first, last_sequence: last }) => rest.flatMap((range) => range.sender !== sender ? [range] :
  [...buildRanges(sender, range.first_sequence, Math.min(range.last_sequence, first - 1)), ...buildRanges(sender, Math.max(range.first_sequence, last + 1), range.last_sequence)]), ranges);

/** @param {SenderRange[]} ranges @param {SenderRange[]} others */
const intersectRanges = (ranges, others) => subtractRanges(ranges, subtractRanges(ranges, others));

/** @param {Roster[]} epochs @param {(Closing | null)[]} closings element i ends epoch i */
function listGaps(epochs, closings) {
  /** @type {Map<string, number>} */
  const used = new Map();
  const adopted = epochs.slice(1, closings.includes(null, 1) ? closings.indexOf(null, 1) : undefined);
  return adopted.flatMap((roster, index) => {
    closings[index + 1]?.heads.forEach(({ sender, last_sequence: last }) => used.set(sender, Math.max(last, used.get(sender) ?? 0)));
    const skipped = roster.names.flatMap((name) => buildRanges(name, (used.get(name) ?? 0) + 1, roster.getSequenceFloor()));
    skipped.forEach(({ sender, last_sequence: last }) => used.set(sender, last));
    return [
      ...roster.losses.flatMap((loss) => buildRanges(loss.sender, loss.after_sequence + 1, loss.last_sequence)).map((gap) => ({ ...gap, precedesMembership: false })),
      ...skipped.map((gap) => ({ ...gap, precedesMembership: !epochs[index].names.includes(gap.sender) })),
    ];
  });
}

/** The epochs of the trusted roster and of the evidence. */
class Chain {
  /** @param {Roster} trusted @param {unknown} forms the evidence's rosters, or undefined @param {string} digest that the evidence names @param {number} [version] of a JSON document, or of an export with forms */
  constructor(trusted, forms, digest, version) {
    /** @type {Roster[]} */
    const own = [];
    for (const form of forms === undefined ? [] : requireArray(forms)) {
      const epoch = new Roster(form, own.at(-1) ?? null, true);
      epoch.verifyIdentitySignatures();
      check(own.push(epoch) > 1 || epoch.digest.equals(trusted.epochs[0].digest), "epoch 1 has two rosters: the evidence does not follow from the given one");
    }
    const roster = (forms === undefined ? trusted.epochs : own.slice(1).slice(-1)).find((epoch) => epoch.digest.toString("hex") === digest);
    check(roster, `the evidence names roster ${digest}, which is not the given one, a predecessor or the last of its own rosters`);
    const needsVersion3 = roster.isTwoPhase || requireArray(forms ?? []).some((form) => form.start || form.self_successor || form.previous_closing?.pins);
    if (version !== undefined) requireEqual("format version", Math.max(version, 2), needsVersion3 ? 3 : 2);
    this.roster = roster;
    this.trusted = trusted;
    const departure = trusted.epochs.findIndex((epoch, index) => own[index]?.digest.equals(epoch.digest) === false);
    /** @param {Roster} later @param {Roster} earlier */
    const supersedesRoster = ({ epochs }, earlier) => departure > 0 && epochs.some(({ floor }, index) =>
      floor > earlier.getSequenceFloor() && epochs.slice(departure, index + 1).every((epoch) => epoch.isSelfSuccessor));
    /** True if a recovery of the trusted roster has undone the evidence's last epochs. */
    this.isSuperseded = supersedesRoster(trusted, roster);
    check(!supersedesRoster(roster, trusted), "the roster file is of another branch: the evidence names a later recovery without its last epochs, so ask the members for theirs", "other_branch");
    const known = this.isSuperseded ? [] : trusted.epochs;
    /** @type {(Closing | null)[]} element i ends epoch i */
    this.closings = buildArray(Math.max(own.length, known.length), (index) => {
      const [first, second] = [known[index], own[index]];
      check(!first || !second || first.digest.equals(second.digest), `epoch ${index + 1} has two rosters: the evidence does not follow from the given one`);
      if (first?.previousClosing && second) requireEqual("closing", second.previousClosing?.heads, first.previousClosing.heads);
      return first?.previousClosing ?? second?.previousClosing ?? null;
    });
    this.epochs = own.length > known.length ? own : known;
    this.gaps = listGaps(this.epochs, this.closings);
  }
  /** @param {Roster} roster @returns whether the trusted roster has retired keys of that epoch that make a quorum with its faulty members. They can then sign any release. */
  isForgeable({ epochs: { length } }) {
    const { epochs } = this.trusted;
    if (!epochs[length]?.previousClosing) return false;
    const [roster, current] = [epochs[length - 1], epochs.find((_, index) => !epochs[index + 1]?.previousClosing) ?? this.trusted];
    const retired = roster.names.filter((name, index) => !current.nodeKeys[current.names.indexOf(name)]?.equals(roster.nodeKeys[index]));
    return retired.length + current.faultBound >= roster.quorumSize;
  }
  /** @param {Roster} roster @returns the floor of the recovery that has closed its epoch, or 0 */
  getNextFloor(roster) {
    return this.epochs[roster.epochs.length]?.floor ?? 0;
  }
  /** @param {Roster} roster @param {SenderRange} between the sequences of the links that a chain skips; empty for opening entries */
  isSkippable(roster, between) {
    const { sender, first_sequence: first, last_sequence: last } = between;
    if (first <= last) return subtractRanges([between], this.gaps).length === 0;
    return this.epochs.some(({ losses }, index) => this.closings[index] &&
      losses.some((loss) => loss.epoch === roster.epochs.length && loss.sender === sender && loss.after_sequence === first - 1 && loss.last_sequence === last));
  }
  /** @param {Roster} roster @param {string} sender @param {number} first @param {number} last */
  hasSkippableLinks(roster, sender, first, last) {
    return intersectRanges(buildRanges(sender, first, last), this.gaps).length > 0 ||
      this.epochs.some(({ losses }, index) => this.closings[index] && losses.some((loss) => loss.epoch === roster.epochs.length && loss.sender === sender));
  }
  /** @param {Roster} roster @param {SenderRange[]} ranges of its epoch @returns their parts that the group has not retained */
  selectOutside(roster, ranges) {
    if (!this.isSuperseded) return intersectRanges(ranges, this.gaps);
    const { epochs } = this.trusted;
    return epochs.some(({ digest }) => digest.equals(roster.digest)) ? intersectRanges(ranges, listGaps(epochs, epochs.map((epoch) => epoch.previousClosing))) : ranges;
  }
  /** @param {Roster} roster @returns {Closing | null} the end of its epoch, if known */
  getClosing(roster) {
    return this.closings[roster.epochs.length] ?? null;
  }
  /** @param {Roster} roster @returns the known heads of the epochs before it */
  listEarlierHeads(roster) {
    return this.closings.slice(0, roster.epochs.length).flatMap((closing) => closing?.heads ?? []);
  }
  /** @param {Roster} roster @param {bigint} time @returns the same, or the earlier time from which the next epoch may have delivered */
  limitToEpoch(roster, time) {
    return selectEarlier(this.getClosing(roster)?.stamp.earliest ?? time, time);
  }
  /** Requires that checkpoint is within roster's epoch. @param {Roster} roster @param {ReturnType<typeof readCheckpoint>} checkpoint */
  checkCheckpoint(roster, { earliest, latest, lengths }) {
    const [previous, closing] = [this.closings[roster.epochs.length - 1], this.getClosing(roster)];
    const hasEarlierHeads = this.listEarlierHeads(roster).every((head) => head.last_sequence <= (lengths[roster.names.indexOf(head.sender)]?.lastSequence ?? Infinity));
    const reachesFloor = lengths.every(({ lastSequence }) => lastSequence >= roster.getSequenceFloor());
    check(hasEarlierHeads && reachesFloor && (!previous || latest >= previous.stamp.earliest), `checkpoint precedes the start of epoch ${roster.epochs.length}`);
    const floor = this.getNextFloor(roster);
    const isWithinHeads = closing?.heads.every((head, sender) => (floor > 0 || lengths[sender].height <= head.height) && lengths[sender].lastSequence <= (floor || head.last_sequence));
    check(!closing || (earliest <= closing.expiry && isWithinHeads), `checkpoint is beyond the closing of epoch ${roster.epochs.length}`);
  }
  /** Requires that the sequences and the ready entry are within roster's epoch. @param {Roster} roster @param {number} first @param {number} last @param {Entry} ready */
  checkBounds(roster, first, last, ready) {
    const [name, epoch] = [roster.names[ready.sender], roster.epochs.length];
    const [earlier, end] = [this.listEarlierHeads(roster), this.getClosing(roster)?.heads[ready.sender]];
    check(first > roster.getSequenceFloor() && earlier.every((head) => head.sender !== name || head.last_sequence < first), `sequence ${first} of ${name} belongs to an earlier epoch`);
    const floor = this.getNextFloor(roster);
    check(!end || (last <= (floor || end.last_sequence) && (ready.height < end.height || (floor > 0 && ready.height > end.height) || ready.digest.toString("hex") === end.digest)), `epoch ${epoch} closed before this link of ${name}`);
  }
}

// ---- Bulletins ----

/** @param {Reader} reader @returns the encoding, and the members that a record has for it */
function readMetadata(reader) {
  const start = reader.offset;
  const [id, topic] = [reader.readText("id", 1, 128), reader.readText("topic", 1, 128)];
  const headers = buildArray(reader.readUint("header count", 2), () => [reader.readText("header name", 2, 4096), reader.readText("header value", 2, 4096)]);
  check(headers.every(([name], index) => compareText(headers[index - 1]?.[0] ?? "", name) < 0), "header names are empty or not in ascending order");
  check(Buffer.byteLength(headers.flat().join("")) <= 4096, "headers have more than 4096 bytes");
  const refs = buildArray(reader.readUint("ref count", 1, 0, 16), () => ({ sender: reader.readText("ref", 1, 63), sequence: reader.readUint("ref", 8, 1) }));
  check(refs.every((ref) => NAME_PATTERN.test(ref.sender)), "a ref's sender is not a member name");
  const members = { ...(id && { id }), ...(topic && { topic }), ...(headers.length > 0 && { headers: Object.fromEntries(headers) }), ...(refs.length > 0 && { refs }) };
  return { encoding: reader.getBytesSince(start), members };
}

/** @param {string} first @param {string} second */
const compareText = (first, second) => Buffer.compare(Buffer.from(first), Buffer.from(second));

/** @param {Roster} roster @param {Reader} reader @param {Link} link of a batch @param {number} sequence @param {boolean} isBodyWithheld */
function readBulletin(roster, reader, { subject: batch, stamp }, sequence, isBodyWithheld) {
  const [accepted, metadata] = [reader.readTime(), readMetadata(reader)];
  check(accepted >= batch.minAccepted, "accepted is before min_accepted");
  const computeLeaf = (/** @type {Buffer} */ commitment) => computeHash(Buffer.of(0), encodeTime(accepted), metadata.encoding, commitment);
  const interval = computeInterval(accepted, stamp);
  const record = { sender: roster.names[batch.sender], sequence, ...metadata.members, interval: formatInterval(interval) };
  if (isBodyWithheld) return { leaf: computeLeaf(reader.readBytes(32)), interval, record };
  const [salt, body] = [reader.readBytes(16), reader.readField("body", 4, 262144)];
  const digest = computeHash(
    encodeDomain(TAG.record), roster.clusterId, encodeField(1, record.sender), encodeUint(8, sequence),
    encodeTime(interval.earliest), encodeTime(interval.latest), metadata.encoding, computeHash(body),
  );
  const bodyMember = isUtf8(body) ? { body: body.toString() } : { body_base64: body.toString("base64") };
  return { leaf: computeLeaf(computeHash(salt, body)), interval, record: { ...record, ...bodyMember, digest: digest.toString("hex") } };
}

/** @param {number} count at least 2 */
const computeLeftSize = (count) => 2 ** (31 - Math.clz32(count - 1));

/** @param {Buffer[]} leaves @returns {Buffer} */
function computeRoot(leaves) {
  if (leaves.length === 1) return leaves[0];
  const leftSize = computeLeftSize(leaves.length);
  return computeHash(Buffer.of(1), computeRoot(leaves.slice(0, leftSize)), computeRoot(leaves.slice(leftSize)));
}

/** @param {Buffer} leaf @param {number} index @param {number} count @param {Buffer[]} path @returns {Buffer} */
function computeRootFromPath(leaf, index, count, path) {
  check(index >= 0 && index < count && (count === 1) === (path.length === 0), "sequence or path does not fit the batch");
  if (count === 1) return leaf;
  const [leftSize, sibling, lowerPath] = [computeLeftSize(count), path[path.length - 1], path.slice(0, -1)];
  return index < leftSize
    ? computeHash(Buffer.of(1), computeRootFromPath(leaf, index, leftSize, lowerPath), sibling)
    : computeHash(Buffer.of(1), sibling, computeRootFromPath(leaf, index - leftSize, count - leftSize, lowerPath));
}

// ---- Entries ----

/**
 * An entry has the members of its kind. An opening entry's height, predecessor and opening
 * are the values that its ready entry must have.
 * @typedef {{tag: number, sender: number, incarnation: number, digest: Buffer, opening: Buffer, height: number, predecessor: Buffer,
 *   subject: Buffer, certificate: Buffer, time: bigint, notAfter?: bigint, firstSequence: number, lastSequence: number, count: number, minAccepted: bigint, root: Buffer}} Entry
 */

/** @type {Record<number, (reader: Reader) => Partial<Entry>>} */
const FIELD_READERS = {
  [TAG.opening](reader) {
    reader.readBytes(32);
    return { height: reader.readUint("height", 8) + 1, lastSequence: reader.readUint("last sequence", 8), predecessor: reader.readBytes(32) };
  },
  [TAG.batch](reader) {
    const [opening, firstSequence, count] = [reader.readBytes(32), reader.readUint("first_sequence", 8, 1), reader.readUint("count", 4, 1)];
    reader.readUint("size", 4, count, MAX_PAYLOAD_SIZE);
    return { opening, firstSequence, count, lastSequence: firstSequence + (count - 1), minAccepted: reader.readTime(), root: reader.readBytes(32) };
  },
  [TAG.timedBatch]: (reader) => ({ ...FIELD_READERS[TAG.batch](reader), tag: TAG.batch, notAfter: reader.readPositiveTime() }),
  [TAG.ready]: (reader) => ({ ...readLinkFields(reader), certificate: reader.readBytes(32) }),
  [TAG.link]: (reader) => ({ ...readLinkFields(reader), time: reader.readPositiveTime() }),
};

/** @param {Reader} reader */
const readLinkFields = (reader) => ({ opening: reader.readBytes(32), height: reader.readUint("height", 8, 1), predecessor: reader.readBytes(32), subject: reader.readBytes(32) });

/** @param {Roster} roster */
const getReadyTag = (roster) => (roster.isTwoPhase ? TAG.link : TAG.ready);

/** Reads an entry and verifies its signature, which a link header lacks. @param {Roster} roster @param {Reader} reader @param {number[]} tags the permitted kinds */
function readEntry(roster, reader, ...tags) {
  const [tag, start] = [reader.readUint("tag", 1), reader.offset];
  check(tags.includes(tag === TAG.timedBatch && roster.isTwoPhase ? TAG.batch : tag), `entry has tag ${tag}, expected ${tags.join(" or ")}`);
  const fields = { tag, sender: roster.readMember(reader), incarnation: reader.readUint("incarnation", 8, 1), ...FIELD_READERS[tag](reader) };
  const [message, signature] = [concatBytes(roster.encodePrefix(tag), reader.getBytesSince(start)), reader.readBytes(tag === TAG.link ? 0 : 64)];
  if (tag !== TAG.link) roster.verifySignature(fields.sender, message, signature);
  if (fields.tag === TAG.batch) reader.readField("payload", 4, 0);
  const digest = computeHash(message, signature);
  return /** @type {Entry} */ ({ opening: digest, ...fields, digest });
}

// ---- Votes and certificates ----

/** @param {Roster} roster @param {Reader} reader */
function readCertificate(roster, reader) {
  const start = reader.offset;
  roster.readMember(reader);
  const expiry = reader.readTime();
  const entries = buildArray(reader.readUint("entry count", 4, 1, Math.max(1024, roster.names.length + 1)), () => reader.readBytes(32).toString("hex"));
  check(new Set(entries).size === entries.length, "block has an entry twice");
  const blockDigest = computeHash(roster.encodePrefix(TAG.block), reader.getBytesSince(start));
  const votes = buildArray(reader.readUint("vote count", 4, roster.quorumSize, roster.names.length), () => {
    const voteStart = reader.offset;
    const vote = { voter: roster.readMember(reader), ...reader.readInterval(), rejected: reader.readField("rejected", 1, 128) };
    check(vote.rejected.at(-1) !== 0, "rejected ends with a zero byte");
    return { ...vote, message: concatBytes(roster.encodePrefix(TAG.vote), blockDigest, reader.getBytesSince(voteStart)), signature: reader.readBytes(64) };
  });
  check(votes.every((vote, index) => index === 0 || votes[index - 1].voter < vote.voter), "voters are not in ascending order");
  return { expiry, entries, votes, digest: computeHash(roster.encodePrefix(TAG.certificate), reader.getBytesSince(start)), isVerified: false };
}

/** @typedef {ReturnType<typeof readCertificate>} Certificate */

/** @param {Certificate} certificate @param {Buffer} digest of an entry or a confirmation */
function listAcceptingVotes(certificate, digest) {
  const index = certificate.entries.indexOf(digest.toString("hex"));
  return certificate.votes.filter((vote) => index >= 0 && ((vote.rejected[index >> 3] ?? 0) & (1 << index % 8)) === 0);
}

/** @param {Roster} roster @param {Entry} ready */
const computeConfirmation = (roster, ready) => computeHash(roster.encodePrefix(TAG.confirmation), ready.digest);

/** Requires that certificate is validly signed and certifies digest. @param {Roster} roster @param {Certificate | undefined} certificate @param {Buffer} digest */
function computeStamp(roster, certificate, digest) {
  check(certificate, "certificate index is out of range");
  if (!certificate.isVerified) certificate.votes.forEach((vote) => roster.verifySignature(vote.voter, vote.message, vote.signature));
  certificate.isVerified = true;
  const accepting = listAcceptingVotes(certificate, digest);
  check(accepting.length >= roster.quorumSize, `${accepting.length} votes accept the entry, expected ${roster.quorumSize}`);
  const selectBound = (/** @type {keyof Interval} */ name) => BigInt64Array.from(accepting, (vote) => vote[name]).sort()[roster.faultBound];
  return { earliest: selectBound("earliest"), latest: selectBound("latest") };
}

/** @param {bigint} first @param {bigint} second */
const selectEarlier = (first, second) => (first < second ? first : second);

/** Requires that certificate is a valid confirmation certificate of ready. @param {Roster} roster @param {Certificate} certificate @param {Entry} ready */
function computeRelease(roster, certificate, ready) {
  const confirmation = computeConfirmation(roster, ready);
  const stamp = computeStamp(roster, certificate, confirmation);
  if (!roster.isTwoPhase) return stamp;
  const latest = selectEarlier(certificate.expiry, BigInt64Array.from(listAcceptingVotes(certificate, confirmation), (vote) => vote.latest).sort()[roster.quorumSize - 1]);
  return { earliest: selectEarlier(stamp.earliest, latest), latest };
}

/** @param {bigint} accepted @param {Interval} stamp */
const computeInterval = (accepted, stamp) => ({ earliest: selectEarlier(accepted, stamp.earliest), latest: stamp.latest });

// ---- Links and chains ----

/** @typedef {{ready: Entry, subject: Entry, stamp: Interval}} Link */

/** @param {Roster} roster @param {Entry} ready @param {Entry} subject @param {Certificate | undefined} echo of a three-phase epoch @returns {Link} */
function verifyLink(roster, ready, subject, echo) {
  const stamp = roster.isTwoPhase ? { earliest: ready.time, latest: selectEarlier(ready.time + BigInt(roster.stampWindow), 2n ** 63n - 1n) } : computeStamp(roster, echo, subject.digest);
  check(ready.subject.equals(subject.digest) && (!echo || ready.certificate.equals(echo.digest)), "ready entry names another subject or certificate");
  check(ready.sender === subject.sender && ready.incarnation === subject.incarnation && ready.opening.equals(subject.opening),
    "ready entry and subject differ in sender, incarnation or opening");
  if (subject.tag === TAG.batch) {
    check(stamp.latest - computeInterval(subject.minAccepted, stamp).earliest <= roster.maxStampWidth, "interval is wider than max_stamp_width_ns");
    check(stamp.latest <= (subject.notAfter ?? stamp.latest), "stamp ends after not_after");
  } else {
    check(ready.predecessor.equals(subject.predecessor) && ready.height === subject.height, "ready entry and opening entry differ in predecessor");
  }
  return { ready, subject, stamp };
}

/** @param {Entry} ready @param {Entry} previous */
const isSuccessor = (ready, previous) => ready.sender === previous.sender && ready.predecessor.equals(previous.digest) && ready.height === previous.height + 1;

/** @param {Link} link @param {Link} previous */
function extendsLink({ ready, subject }, previous) {
  if (!isSuccessor(ready, previous.ready)) return false;
  return subject.tag === TAG.batch
    ? ready.opening.equals(previous.ready.opening) && ready.incarnation === previous.ready.incarnation && subject.firstSequence === previous.subject.lastSequence + 1
    : ready.incarnation > previous.ready.incarnation && subject.lastSequence === previous.subject.lastSequence;
}

// ---- Proofs: each JSON object is converted to its binary encoding, and then read as above ----

/** @param {Roster} roster @param {any} form @param {number} tag @param {Buffer[]} fields after the opening entry's digest */
function convertEntry(roster, form, tag, ...fields) {
  const body = concatBytes(roster.encodeMember(form.sender), encodeUint(8, form.incarnation), decodeHex(form.opening), ...fields);
  const signature = tag === TAG.link ? Buffer.alloc(0) : decodeHex(form.signature, 64);
  return readEntry(roster, new Reader(concatBytes(Buffer.of(tag), body, signature, encodeField(4, ""))), TAG.batch, getReadyTag(roster));
}

/** @param {Roster} roster @param {any} form */
function convertBatch(roster, form) {
  requireMembers(form, `sender incarnation opening first_sequence count size min_accepted root signature${listPresent(form, "not_after")}`);
  const deadline = form.not_after === undefined ? [] : [convertTime(form.not_after)];
  return convertEntry(roster, form, deadline.length > 0 ? TAG.timedBatch : TAG.batch,
    encodeUint(8, form.first_sequence), encodeUint(4, form.count), encodeUint(4, form.size), convertTime(form.min_accepted), decodeHex(form.root), ...deadline);
}

/** @param {Roster} roster @param {any} form */
function convertReady(roster, form) {
  requireMembers(form, `sender incarnation opening height predecessor subject ${roster.isTwoPhase ? "time" : "certificate signature"}`);
  return convertEntry(roster, form, getReadyTag(roster),
    encodeUint(8, form.height), decodeHex(form.predecessor), decodeHex(form.subject), roster.isTwoPhase ? convertTime(form.time) : decodeHex(form.certificate));
}

/** @param {Roster} roster @param {any} form */
function convertCertificate(roster, form) {
  requireMembers(form, "relay expiry entries votes");
  const votes = encodeList(form.votes, (/** @type {any} */ vote) => {
    const hasRejections = vote.rejected !== undefined;
    requireMembers(vote, `voter earliest latest signature${hasRejections ? " rejected" : ""}`);
    const rejected = encodeField(1, hasRejections ? decodeHex(vote.rejected, null) : "");
    return concatBytes(roster.encodeMember(vote.voter), convertTime(vote.earliest), convertTime(vote.latest), rejected, decodeHex(vote.signature, 64));
  });
  const block = concatBytes(roster.encodeMember(form.relay), convertTime(form.expiry), encodeList(form.entries, (entry) => decodeHex(entry)));
  return readCertificate(roster, new Reader(concatBytes(block, votes)));
}

/** @param {any} record @param {any} inclusion */
function encodeBulletin({ id = "", topic = "", headers = {}, refs = [], body, body_base64: base64 }, inclusion) {
  const sortedHeaders = Object.entries(headers).sort(([first], [second]) => compareText(first, second));
  return concatBytes(
    convertTime(inclusion.accepted), encodeField(1, id), encodeField(1, topic),
    encodeList(sortedHeaders, ([name, value]) => concatBytes(encodeField(2, name), encodeField(2, value)), 2),
    encodeList(refs, (/** @type {any} */ ref) => concatBytes(encodeField(1, ref.sender), encodeUint(8, ref.sequence)), 1),
    decodeHex(inclusion.salt, 16), encodeField(4, typeof base64 === "string" ? Buffer.from(base64, "base64") : body),
  );
}

/** @param {Chain} chain @param {any} proof @param {Visitor} visit */
function verifyProof(chain, proof, visit) {
  const [roster, rostersName] = [chain.roster, proof.format_version > 1 ? listPresent(proof, "rosters") : ""];
  const isConfirmed = roster.isTwoPhase || (proof.format_version > 1 && "confirmation_certificate" in proof);
  const [certificateName, hasRelease] = [isConfirmed ? "confirmation_certificate" : "ready_certificate", isConfirmed || proof.format_version === 1];
  requireMembers(proof, `format format_version roster_digest bulletin inclusion batch${roster.isTwoPhase ? "" : " echo_certificate"} ready_entries ${certificateName}${hasRelease ? " release" : ""}${rostersName}`);
  const [batch, readies] = [convertBatch(roster, proof.batch), requireArray(proof.ready_entries).map((form) => convertReady(roster, form))];
  check(readies.length > 0 && readies.every((ready, index) => index === 0 || isSuccessor(ready, readies[index - 1])), "ready_entries is not a chain");
  const link = verifyLink(roster, readies[0], batch, roster.isTwoPhase ? undefined : convertCertificate(roster, proof.echo_certificate));
  const [certificate, lastReady] = [convertCertificate(roster, proof[certificateName]), readies[readies.length - 1]];
  requireEqual(`vote count of ${certificateName}`, certificate.votes.length, roster.quorumSize);
  const stamp = isConfirmed ? computeRelease(roster, certificate, lastReady) : computeStamp(roster, certificate, lastReady.digest);
  if (hasRelease) requireEqual("release", proof.release, formatInterval(stamp));
  const { bulletin, inclusion } = proof;
  const { leaf, record, interval } = readBulletin(roster, new Reader(encodeBulletin(bulletin, requireMembers(inclusion, "accepted salt path"))), link, bulletin.sequence, false);
  const path = requireArray(inclusion.path).map((sibling) => decodeHex(sibling));
  check(computeRootFromPath(leaf, bulletin.sequence - batch.firstSequence, batch.count, path).equals(batch.root), "bulletin is not in the batch");
  requireEqual("bulletin", bulletin, record);
  chain.checkBounds(roster, batch.firstSequence, batch.lastSequence, lastReady);
  visit({ record, interval, release: isConfirmed && !chain.isForgeable(roster) ? stamp : null, roster });
  const [held, end] = [buildRanges(record.sender, record.sequence, record.sequence), chain.getClosing(roster)?.heads[batch.sender]];
  return { unconfirmed: isConfirmed || (end && record.sequence <= end.last_sequence) ? [] : held, outside: chain.selectOutside(roster, held) };
}

/** @param {Roster} roster @param {any} proof */
function verifyEquivocation(roster, proof) {
  const [name, convertForm] = roster.isTwoPhase || "batches" in proof ? ["batches", convertBatch] : ["ready_entries", convertReady];
  const rostersName = roster.isTwoPhase ? listPresent(proof, "rosters") : proof.format_version > 1 ? " rosters" : "";
  const entries = requireArray(requireMembers(proof, `format format_version roster_digest ${name}${rostersName}`)[name]).map((form) => convertForm(roster, form));
  requireEqual("entry count", entries.length, 2);
  const [first, second] = entries;
  const overlap = name === "batches" ? first.firstSequence <= second.lastSequence && second.firstSequence <= first.lastSequence : first.height === second.height;
  check(overlap && first.sender === second.sender && first.opening.equals(second.opening) && !first.digest.equals(second.digest), "entries do not conflict");
}

// ---- Checkpoints ----

/** @param {Roster} roster @param {Reader} reader @param {number} version */
function readCheckpoint(roster, reader, version) {
  const readFlag = () => version > 2 && reader.readUint("flag", 1, 0, 1) === 1;
  const [hasDigests, start, interval] = [readFlag(), reader.offset, reader.readInterval()];
  const lengths = roster.names.map(() => ({ height: reader.readUint("height", 8), lastSequence: reader.readUint("last sequence", 8) }));
  const digests = hasDigests ? roster.names.map(() => reader.readBytes(32)) : null;
  const message = concatBytes(roster.encodePrefix(TAG.checkpoint), computeHash(reader.getBytesSince(start)));
  for (let [count, previous] = [0, -1]; count < roster.quorumSize; count++) {
    const member = roster.readMember(reader);
    check(member > previous, "checkpoint's members are not in ascending order");
    roster.verifySignature((previous = member), message, reader.readBytes(64));
  }
  const leaf = computeHash(Buffer.of(0), reader.getBytesSince(start));
  const pinProof = readFlag() && {
    index: reader.readUint("index", 4), count: reader.readUint("leaf count", 4), path: buildArray(reader.readUint("sibling count", 4, 0, 32), () => reader.readBytes(32)),
  };
  return { ...interval, lengths, digests, leaf, pinProof };
}

/** Only a closing of the trusted roster counts. @param {Chain} chain @param {Roster} roster @param {ReturnType<typeof readCheckpoint>} checkpoint */
function isPinned(chain, roster, { leaf, pinProof }) {
  try {
    const root = pinProof && computeRootFromPath(leaf, pinProof.index, pinProof.count, pinProof.path);
    return Boolean(root && chain.trusted.epochs[roster.epochs.length]?.previousClosing?.pins.some((pin) => pin.equals(root)));
  } catch {
    return false; // The path does not fit the index and the leaf count.
  }
}

/**
 * Returns each sender's sequences of the epoch up to start, unless its head there is proven to precede that of the next checkpoint or the closing, or a loss.
 * @param {Chain} chain @param {Roster} roster @param {ReturnType<typeof readCheckpoint>[]} checkpoints of the part @param {Coverage[]} senders @param {ReturnType<typeof readCheckpoint>} start
 */
function listUnconnected(chain, roster, checkpoints, senders, start) {
  const losses = chain.epochs.flatMap((epoch, index) => chain.closings[index] ? epoch.losses : []).filter((loss) => loss.epoch === roster.epochs.length);
  return (start.digests ?? []).flatMap((digest, sender) => {
    const [name, next] = [roster.names[sender], checkpoints[checkpoints.indexOf(start) + 1]];
    const reached = (start === checkpoints[0] && senders[sender].descendant) || digest;
    const isConnected = reached.toString("hex") === (next ? next.digests?.[sender].toString("hex") : chain.getClosing(roster)?.heads[sender].digest);
    const earlier = Math.max(roster.getSequenceFloor(), ...chain.listEarlierHeads(roster).filter((head) => head.sender === name).map((head) => head.last_sequence));
    const reachesLoss = losses.some((loss) => loss.sender === name && loss.after_digest === reached.toString("hex"));
    return isConnected || reachesLoss ? [] : buildRanges(name, earlier + 1, start.lengths[sender].lastSequence);
  });
}

/**
 * Returns what the last two checkpoints of a valid export prove, or null if it has none.
 * @param {Chain} chain @param {ReturnType<typeof verifyExport>[]} manifests of its parts
 */
function computeCompleteness(chain, manifests) {
  const [end, start] = manifests.flatMap(({ roster, checkpoints, senders }) => checkpoints.map((checkpoint) => {
    const { earliest, latest, lengths, digests } = checkpoint;
    const commitsToChains = digests && senders.every(({ first, last, skipped }, sender) => skipped.length === 0 && (first === 0 || last === lengths[sender].lastSequence));
    const sequences = new Map(chain.listEarlierHeads(roster).map((head) => [head.sender, head.last_sequence]));
    lengths.forEach(({ lastSequence }, sender) => sequences.set(roster.names[sender], lastSequence));
    const previousExpiry = chain.closings[roster.epochs.length - 1]?.expiry ?? latest;
    const unconnected = listUnconnected(chain, roster, checkpoints, senders, checkpoint);
    return { roster, earliest: chain.limitToEpoch(roster, earliest), latest: previousExpiry > latest ? previousExpiry : latest, sequences, commitsToChains, unconnected, isPinned: isPinned(chain, roster, checkpoint) };
  })).reverse();
  if (!end) return null;
  const period = [...end.sequences.keys()].sort().flatMap((name) => buildRanges(name, (start?.sequences.get(name) ?? 0) + 1, end.sequences.get(name) ?? 0));
  const held = manifests.flatMap((manifest) => manifest.held);
  const missing = subtractRanges(period, held);
  const [omissions, lost] = [subtractRanges(missing, chain.gaps), intersectRanges(missing, chain.gaps.filter((gap) => !gap.precedesMembership))];
  omissions.push(...subtractRanges(start?.unconnected ?? [], held).filter(({ sender }) => omissions.every((omission) => omission.sender !== sender)));
  omissions.sort((first, second) => compareText(first.sender, second.sender));
  const releasedBy = end.earliest - BigInt(end.roster.blockLifetime);
  const reachesClosings = manifests.every(({ roster, senders }) => roster === end.roster || senders.every(({ first, skipped, previous }, sender) =>
    first === 0 || (skipped.length === 0 && previous?.ready.digest.toString("hex") === chain.trusted.epochs[roster.epochs.length]?.previousClosing?.heads[sender].digest)));
  const pinned = end.isPinned && end.commitsToChains && reachesClosings && (!start || start.isPinned) ? true : undefined;
  return { after: start && formatTime(start.latest), delivered_by: formatTime(end.earliest), released_by: formatTime(releasedBy), omissions, lost: lost.length > 0 ? lost : undefined, pinned };
}

/**
 * A selection whose latest is the greatest i64 has no end, so the period need only reach its start.
 * @param {NonNullable<ReturnType<typeof computeCompleteness>>} proven @param {Interval} selected
 */
const enclosesRange = ({ after, delivered_by: deliveredBy }, { earliest, latest }) =>
  (!after || parseCutoff(after) <= earliest) && (latest === 2n ** 63n - 1n ? earliest : latest) <= parseCutoff(deliveredBy);

/**
 * A prompt release follows the interval by at most a block lifetime, which is the distance of released_by from delivered_by.
 * @param {NonNullable<ReturnType<typeof computeCompleteness>>} proven @param {bigint} time by which the intervals end
 */
const coversPromptReleases = ({ delivered_by: deliveredBy, released_by: releasedBy }, time) =>
  time + parseCutoff(deliveredBy) - parseCutoff(releasedBy) <= parseCutoff(releasedBy);

/** @param {SenderRange[]} ranges @param {string} finding */
const formatRanges = (ranges, finding) => ranges.map(({ sender, first_sequence: first, last_sequence: last }) => `${sender} sequences ${first} to ${last}: ${finding}`);

/** @param {ReturnType<typeof computeCompleteness>} proven */
const formatCompleteness = (proven) => !proven ? ["no checkpoint proves that the export is complete"] : [
  `checkpoints prove that the export has every bulletin first delivered${proven.after ? ` after ${proven.after} and` : ""} by ${proven.delivered_by} ` +
    `(released by ${proven.released_by})${proven.omissions.length > 0 || proven.lost ? ", except:" : ""}`,
  ...formatRanges(proven.omissions, "omitted"),
  ...formatRanges(proven.lost ?? [], "lost or never issued"),
  ...(proven.pinned ? ["a closing in the given roster pins the checkpoints: keys that leak after it cannot forge them"] : []),
];

// ---- Compression ----

const ZSTD_MAGIC = Buffer.from("28b52ffd", "hex");

/** @param {Buffer} body starts with ZSTD_MAGIC */
function decompressSegment(body) {
  // The library accepts a truncated frame, and data after a frame, so the block headers (RFC 8878, 3.1.1.2) must span body exactly.
  const reader = new Reader(body.subarray(ZSTD_MAGIC.length));
  const [descriptor] = reader.readBytes(1);
  check([0x20, 0x60, 0xa0].includes(descriptor), `compressed segment has the descriptor ${descriptor}`);
  reader.readBytes(1 << (descriptor >> 6));
  for (let header = 0; (header & 1) === 0; ) {
    header = reader.readBytes(3).readUIntLE(0, 3);
    reader.readBytes(((header >> 1) & 3) === 1 ? 1 : header >> 3);
  }
  check(reader.offset === reader.data.length, "compressed segment does not end with its last block");
  check(zlib.zstdDecompressSync, `a compressed segment requires Node.js 22.15 or later with zstd, but this is ${process.version}`, "unreadable");
  return zlib.zstdDecompressSync(body, { maxOutputLength: 2 ** 23, params: { [zlib.constants.ZSTD_d_windowLogMax]: 23 } });
}

// ---- Export ----

/** @typedef {{first: number, last: number, lastConfirmed: number, isComplete: boolean, skipped: SenderRange[], isCertified?: boolean, previous?: Link, descendant?: Buffer, required?: {height: number, lastSequence: number, digest: Buffer}}} Coverage */

/** @param {Roster} roster @param {Reader} reader @param {number} version */
function readManifest(roster, reader, version) {
  const [exporterIndex, withholdsBodies] = [reader.readUint("exporter", 2), reader.readUint("flag", 1, 0, 1) === 1];
  const exporter = exporterIndex === 0xffff && roster.isTwoPhase ? null : exporterIndex;
  check(exporter === null || exporter < roster.names.length, "exporter is no member");
  const timeRange = reader.readUint("flag", 1, 0, 1) === 1 && reader.readInterval();
  const completeThrough = version > 1 && reader.readUint("flag", 1, 0, 1) === 1 ? reader.readTime() : null;
  /** @type {Coverage[]} */
  const senders = roster.names.map(() => {
    const first = reader.readUint("first", 8);
    return { first, last: reader.readUint("last", 8, first, first && Number.MAX_SAFE_INTEGER), lastConfirmed: 0, isComplete: first === 0, skipped: [] };
  });
  const isArchive = version > 1 && reader.readUint("flag", 1, 0, 1) === 1;
  check(exporter !== null || completeThrough === null, "export has complete_through, and nobody signs it");
  check(!isArchive || !(exporterIndex || withholdsBodies || timeRange || completeThrough !== null), "archive file has a statement, and nobody signs it");
  const checkpoints = buildArray(version > 1 ? reader.readUint("checkpoint count", 1, 0, 2) : 0, () => readCheckpoint(roster, reader, version));
  requireEqual("format version", Math.max(version, 2), roster.isTwoPhase || checkpoints.some(({ digests, pinProof }) => digests || pinProof) ? 3 : 2);
  const end = checkpoints.at(-1);
  end?.digests?.forEach((digest, sender) => {
    const [coverage, length] = [senders[sender], end.lengths[sender]];
    if (coverage.first > 0 && coverage.first <= length.lastSequence && length.lastSequence <= coverage.last) coverage.required = { ...length, digest };
  });
  checkpoints[0]?.digests?.forEach((digest, sender) => (senders[sender].descendant = checkpoints[0].lengths[sender].height > 0 ? digest : undefined));
  check(checkpoints.length < 2 || checkpoints[0].latest <= checkpoints[1].earliest, "start checkpoint is not before the end checkpoint");
  reader.requireEnd();
  return { roster, version, exporter, withholdsBodies, timeRange, completeThrough, senders, isArchive, checkpoints };
}

/** @param {Roster} roster @param {Reader} reader @param {ReturnType<typeof readManifest>} manifest @param {Chain} chain @param {Visitor} visit */
function verifySegment(roster, reader, { version, withholdsBodies, senders, isArchive, checkpoints }, chain, visit) {
  /** @type {Map<Link, Interval | null>} */
  const releases = new Map();
  const isForgeable = chain.isForgeable(roster);
  const end = checkpoints.at(-1);
  const pinnedEnd = isForgeable && end?.digests && isPinned(chain, roster, end) ? end : undefined;
  /** @type {Link[][]} each sender's links since its last certificate */
  const pendingLinks = senders.map(() => []);
  const certificates = buildArray(reader.readUint("certificate count", 4, 0, 8192), () => readCertificate(roster, reader));
  const links = buildArray(reader.readUint("delivery count", 4, 0, 4096), () => {
    const [ready, subject] = [readEntry(roster, reader, getReadyTag(roster)), readEntry(roster, reader, TAG.opening, TAG.batch)];
    const link = verifyLink(roster, ready, subject, roster.isTwoPhase ? undefined : certificates[reader.readUint("index", 4)]);
    const [readyIndex, coverage] = [reader.readUint("index", 4), senders[ready.sender]];
    const firstSequence = subject.tag === TAG.batch ? subject.firstSequence : subject.lastSequence + 1;
    const startsInTime = coverage.first === 0 || firstSequence <= coverage.first;
    const between = coverage.previous && coverage.isCertified && ready.height > coverage.previous.ready.height + 1
      ? [{ sender: roster.names[ready.sender], first_sequence: coverage.previous.subject.lastSequence + 1, last_sequence: firstSequence - 1 }] : [];
    const skipsGap = between.some((range) => chain.isSkippable(roster, range));
    coverage.skipped.push(...between);
    coverage.isCertified = readyIndex !== 0xffffffff;
    const isDescendant = coverage.descendant?.equals(ready.predecessor) && !checkpoints[1]?.digests?.[ready.sender].equals(ready.predecessor);
    if (isDescendant) coverage.descendant = ready.digest;
    const adjoinsChain = coverage.previous ? extendsLink(link, coverage.previous) : coverage.first === 0 || coverage.first === firstSequence;
    const isConnecting = isDescendant && subject.tag === TAG.opening && adjoinsChain;
    const isNeeded = isArchive || isConnecting || (!coverage.isComplete && (coverage.previous || coverage.first <= subject.lastSequence));
    check(isNeeded && (coverage.previous ? skipsGap || extendsLink(link, coverage.previous) : startsInTime), `entry of ${roster.names[ready.sender]} at height ${ready.height} is not the next one of its range`);
    coverage.previous = link;
    const { required } = coverage;
    if (required?.digest.equals(ready.digest) && required.height === ready.height && required.lastSequence === subject.lastSequence) coverage.required = undefined;
    coverage.isComplete = readyIndex !== 0xffffffff && subject.lastSequence >= coverage.last && !coverage.required;
    pendingLinks[ready.sender].push(link);
    if (readyIndex !== 0xffffffff) {
      const [certificate, confirmation] = [certificates[readyIndex], computeConfirmation(roster, ready)];
      const isConfirmed = roster.isTwoPhase || (version > 1 && certificate && listAcceptingVotes(certificate, confirmation).length >= roster.quorumSize);
      const stamp = isConfirmed ? computeRelease(roster, certificate, ready) : computeStamp(roster, certificate, ready.digest);
      if (isConfirmed) coverage.lastConfirmed = subject.lastSequence;
      for (const pendingLink of pendingLinks[ready.sender].splice(0)) releases.set(pendingLink, isConfirmed && !isForgeable ? stamp : null);
    }
    return link;
  });
  for (const link of links) {
    const [batch, { first, last }] = [link.subject, senders[link.ready.sender]];
    if (batch.tag !== TAG.batch || batch.firstSequence > last || batch.lastSequence < first) continue;
    const bulletins = buildArray(batch.count, (index) => {
      const sequence = batch.firstSequence + index;
      return first <= sequence && sequence <= last ? readBulletin(roster, reader, link, sequence, withholdsBodies) : { leaf: reader.readBytes(32), record: null, interval: null };
    });
    check(computeRoot(bulletins.map(({ leaf }) => leaf)).equals(batch.root), `bulletins of ${roster.names[batch.sender]} from ${batch.firstSequence} are not the signed ones`);
    // The file is valid only if the chain reaches the end's digest, where the range has that sequence.
    const lastPinned = pinnedEnd?.lengths[batch.sender].lastSequence ?? 0;
    const isCommitted = batch.lastSequence <= lastPinned && lastPinned <= last && !chain.hasSkippableLinks(roster, roster.names[batch.sender], first, last);
    const deliveredBy = isCommitted ? pinnedEnd?.latest : undefined;
    bulletins.forEach(({ record, interval }) => record && visit({ record, interval, release: releases.get(link) ?? null, deliveredBy, roster }));
  }
  reader.requireEnd();
}

/** @typedef {(size: number) => Buffer} Input returns up to size bytes */

/** Reads the frames of a file from after its domain. */
class Frames {
  /** @type {Buffer} the unread part of a body */
  remainder = Buffer.alloc(0);
  isAtEnd = false;
  /** @param {Input} readInput */
  constructor(readInput) {
    this.readInput = readInput;
    this.checksum = this.readExactly(32);
    this.rosterDigest = this.checksum.toString("hex");
  }
  /** @param {number} size */
  readExactly(size) {
    return new Reader(this.readInput(size)).readBytes(size);
  }
  readFrame() {
    const body = this.readExactly(new Reader(this.readInput(4)).readUint("frame size", 4, 0, 2 ** 23));
    if (body.length > 0) check((this.checksum = computeHash(this.checksum, body)).equals(this.readExactly(32)), "frame checksum does not match");
    this.isAtEnd = body.length === 0;
    return new Reader(body);
  }
  /** @type {Input} reads the concatenation of the bodies */
  readBodies = (size) => {
    while (this.remainder.length < size && !this.isAtEnd) this.remainder = concatBytes(this.remainder, this.readFrame().data);
    const bytes = this.remainder.subarray(0, size);
    this.remainder = this.remainder.subarray(size);
    return bytes;
  };
  /** @param {Roster} roster @param {number} tag @param {number | null} exporter null for an archive file or a follower's export */
  verifyEnd(roster, tag, exporter) {
    if (exporter === null) check(this.readExactly(64).equals(Buffer.alloc(64)), "signature of a file without an exporter is not zero");
    else roster.verifySignature(exporter, concatBytes(roster.encodePrefix(tag), this.checksum), this.readExactly(64));
    check(this.readInput(1).length === 0, "data follows the signature");
  }
}

/** Verifies an export of one epoch up to its signature. @param {Chain} chain @param {Roster} roster @param {Frames} frames @param {number} version @param {Visitor} visit */
function verifyExport(chain, roster, frames, version, visit) {
  requireEqual("roster digest", frames.rosterDigest, roster.digest.toString("hex"));
  const manifest = readManifest(roster, frames.readFrame(), version);
  manifest.checkpoints.forEach((checkpoint) => chain.checkCheckpoint(roster, checkpoint));
  for (let frame = frames.readFrame(); !frames.isAtEnd; frame = frames.readFrame()) {
    const isCompressed = manifest.isArchive && roster.isTwoPhase && ZSTD_MAGIC.equals(frame.data.subarray(0, ZSTD_MAGIC.length));
    verifySegment(roster, isCompressed ? new Reader(decompressSegment(frame.data)) : frame, manifest, chain, visit);
  }
  manifest.senders.forEach(({ isComplete, first, last, previous }, sender) => {
    check(isComplete, `range of ${roster.names[sender]} is not covered`);
    if (previous && first > 0) chain.checkBounds(roster, first, last, previous.ready);
  });
  const unconfirmed = manifest.senders.flatMap(({ first, last, lastConfirmed }, sender) => {
    const next = Math.max(lastConfirmed, ...manifest.checkpoints.map(({ lengths }) => lengths[sender].lastSequence), chain.getClosing(roster)?.heads[sender].last_sequence ?? 0) + 1;
    return buildRanges(roster.names[sender], Math.max(first, next), last);
  });
  const held = manifest.senders.flatMap(({ first, last, skipped }, sender) => subtractRanges(buildRanges(roster.names[sender], first, last), skipped));
  if (chain.isSuperseded) [manifest.checkpoints, manifest.completeThrough] = [[], null];
  return { ...manifest, held, outside: chain.selectOutside(roster, held), unconfirmed, completeThrough: manifest.completeThrough === null ? null : chain.limitToEpoch(roster, manifest.completeThrough) };
}

/** @param {Roster} trusted @param {Frames} frames start with rosters @param {number} version */
function readChain(trusted, frames, version) {
  const rosters = frames.readBodies(new Reader(frames.readBodies(4)).readUint("size of the rosters", 4, 0, 2 ** 26 - 32));
  try {
    const document = parseDocument(concatBytes(Buffer.from('{"format_version":2,"rosters":'), rosters, Buffer.from("}")), [2]);
    return new Chain(trusted, requireMembers(document, "format_version rosters").rosters, frames.rosterDigest, version);
  } catch (error) {
    throw new Rejection(`rosters: ${/** @type {Error} */ (error).message}`, classifyError(error) === "other_branch" ? "other_branch" : "invalid");
  }
}

/** @param {Roster} trusted @param {Frames} rosterFrames @param {number} version @param {Visitor} visit */
function verifyEpochArchive(trusted, rosterFrames, version, visit) {
  const chain = readChain(trusted, rosterFrames, version);
  check(rosterFrames.readBodies(1).length === 0, "data follows the rosters");
  const partVersion = chain.roster.isTwoPhase ? 3 : 2;
  check(rosterFrames.readInput(9).equals(concatBytes(Buffer.from("quorate"), Buffer.of(partVersion, TAG.export))), `no export of version ${partVersion} follows the rosters`);
  const frames = new Frames(rosterFrames.readInput);
  const manifest = verifyExport(chain, chain.roster, frames, partVersion, visit);
  check(manifest.isArchive, "the export is not an archive file");
  frames.verifyEnd(chain.roster, TAG.export, null);
  return { ...manifest, proven: computeCompleteness(chain, [manifest]) };
}

/** @param {Roster} trusted @param {Frames} frames @param {number} version @param {Visitor} visit @returns the manifest of the last part */
function verifyEpochExport(trusted, frames, version, visit) {
  const chain = readChain(trusted, frames, version);
  /** @type {Map<string, number>} */
  const lastSequences = new Map();
  const manifests = chain.roster.epochs.map((roster) => {
    const domain = frames.readBodies(9);
    check([2, 3].some((known) => domain.equals(concatBytes(Buffer.from("quorate"), Buffer.of(known, TAG.export)))), "part is not an export of version 2 or 3");
    const manifest = verifyExport(chain, roster, new Frames(frames.readBodies), domain[7], visit);
    check(frames.readBodies(64).equals(Buffer.alloc(64)), "signature of a part is not zero");
    manifest.senders.forEach(({ first, last }, sender) => {
      const name = roster.names[sender];
      const next = (lastSequences.get(name) ?? first - 1) + 1;
      check(first === 0 || (next <= first && subtractRanges(buildRanges(name, next, first - 1), chain.gaps).length === 0), `sequences of ${name} have a gap between two epochs`);
      if (first > 0) lastSequences.set(name, last);
    });
    return manifest;
  });
  const last = manifests[manifests.length - 1];
  check(frames.readBodies(1).length === 0 && manifests.every(({ withholdsBodies }) => withholdsBodies === last.withholdsBodies), "data follows the parts, or only some withhold bodies");
  frames.verifyEnd(chain.roster, TAG.epochExport, last.exporter);
  const [unconfirmed, outside] = [manifests.flatMap((part) => part.unconfirmed), manifests.flatMap((part) => part.outside)];
  return { ...last, unconfirmed, outside, proven: computeCompleteness(chain, manifests) };
}

// ---- Cutoffs ----

/** @param {Roster} trusted @param {Bulletin} bulletin @param {bigint} cutoff */
export function compareWithCutoff(trusted, { interval, release, deliveredBy, roster = trusted }, cutoff) {
  if (cutoff < interval.earliest) return "after";
  if (cutoff < interval.latest) return "straddles";
  if (release === null) return deliveredBy !== undefined && deliveredBy <= cutoff ? "before" : "unproven_release";
  return release.latest <= cutoff || release.latest - interval.latest <= roster.blockLifetime ? "before" : "late_release";
}

/** @param {string} text RFC 3339 with an offset, or a date (00:00 UTC) */
export function parseCutoff(text) {
  const [, date, clock = "00:00", seconds = "00", fraction = "", sign, hours = 0, minutes = 0] =
    /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d?:\d\d)(?::(\d\d)(?:[.,](\d{1,9})\d*)?)?(?:Z|([+-])([01]\d|2[0-4]):([0-5]\d|60)))?$/i.exec(text) ?? [];
  const localText = `${date}T${clock.padStart(5, "0")}:${seconds}.000Z`;
  const message = `--cutoff is ${JSON.stringify(text)}, expected a time such as 2027-01-06T16:00:00Z or a date, from 1678 to 2261`;
  check(new Date(localText).toJSON() === localText, message, "unreadable");
  const offset = (sign === "-" ? -60_000 : 60_000) * (60 * Number(hours) + Number(minutes));
  const time = BigInt(Date.parse(localText) - offset) * 1_000_000n + BigInt(fraction.padEnd(9, "0"));
  check(time === BigInt.asIntN(64, time), message, "unreadable");
  return time;
}

/** Counts the verdicts, and lists the runs of sequences that have one late or unproven release. */
class CutoffReport {
  counts = { before: 0, late_release: 0, unproven_release: 0, straddles: 0, after: 0 };
  /** @type {Map<string, {first: number, last: number, finding: string}[]>} */
  runsBySender = new Map();
  /** @param {Bulletin} bulletin @param {ReturnType<typeof compareWithCutoff>} verdict */
  addBulletin({ record: { sender, sequence }, release }, verdict) {
    this.counts[verdict]++;
    if (!verdict.endsWith("_release")) return;
    const [runs, finding] = [this.runsBySender.get(sender) ?? [], release ? `${verdict}, by ${formatTime(release.latest)}` : verdict];
    const run = runs.at(-1);
    if (run?.finding === finding && run.last + 1 === sequence) run.last = sequence;
    else runs.push({ first: sequence, last: sequence, finding });
    this.runsBySender.set(sender, runs);
  }
  /** @param {bigint} cutoff */
  formatLines(cutoff) {
    return [
      `cutoff ${formatTime(cutoff)}: ${Object.entries(this.counts).map(([verdict, count]) => `${verdict} ${count}`).join(", ")}`,
      ...[...this.runsBySender].flatMap(([sender, runs]) => runs.map(({ first, last, finding }) => `${sender} sequences ${first} to ${last}: ${finding}`)),
    ];
  }
}

// ---- Verdicts ----

/** Waits while a nonblocking descriptor is not ready. @param {() => number} transfer a read or a write @returns its size */
function retryTransfer(transfer) {
  for (;;) {
    try {
      return transfer();
    } catch (error) {
      if (/** @type {any} */ (error).code !== "EAGAIN") throw error;
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1);
    }
  }
}

/** A pipe returns short reads. @param {number} descriptor @param {number} size @returns fewer bytes only at the end of the input */
function readFully(descriptor, size) {
  const buffer = Buffer.allocUnsafe(size);
  let offset = 0;
  for (let readSize = 1; readSize > 0 && offset < size; offset += readSize) readSize = retryTransfer(() => readSync(descriptor, buffer, offset, size - offset, null));
  return buffer.subarray(0, offset);
}

/**
 * Throws unless the file at path is valid. @param {Roster} roster @param {string} path or "-" for standard input @param {Visitor} visit
 * @param {boolean} needsBulletins refuses a proof of equivocation
 * @returns {Partial<ReturnType<typeof verifyEpochExport>>} the bulletins that are only certified, and the last manifest of an export with what its checkpoints prove
 */
export function verifyFile(roster, path, visit, needsBulletins = false) {
  const descriptor = path === "-" ? 0 : openSync(path, "r");
  try {
    const readInput = (/** @type {number} */ size) => readFully(descriptor, size);
    const domain = readInput(9);
    if (domain.toString("latin1", 0, 7) === "quorate" && domain[8] === TAG.export) {
      check(domain[7] >= 1 && domain[7] <= 3, `format version is ${domain[7]}, expected 1 to 3`, "unknown_version");
      const frames = new Frames(readInput);
      const chain = new Chain(roster, undefined, frames.rosterDigest);
      check(chain.roster.epochs.slice(1).every((epoch) => epoch.previousClosing), "the export lacks its rosters, and the given roster lacks a closing");
      const manifest = verifyExport(chain, chain.roster, frames, domain[7], visit);
      frames.verifyEnd(chain.roster, TAG.export, manifest.isArchive ? null : manifest.exporter);
      return { ...manifest, proven: computeCompleteness(chain, [manifest]) };
    }
    if (domain.toString("latin1", 0, 7) === "quorate" && (domain[8] === TAG.epochExport || domain[8] === TAG.epochArchive)) {
      check(domain[7] === 2 || domain[7] === 3, `format version is ${domain[7]}, expected 2 or 3`, "unknown_version");
      return (domain[8] === TAG.epochExport ? verifyEpochExport : verifyEpochArchive)(roster, new Frames(readInput), domain[7], visit);
    }
    check(domain.toString("latin1") !== "quorate-s", "this verifier does not read synchronization logs", "unreadable");
    const document = parseDocument(concatBytes(domain, readInput(2 ** 27)), [1, 2, 3]);
    check(!needsBulletins || document.format !== "quorate-equivocation", "a cutoff applies to bulletins, and this kind of file holds none", "unreadable");
    const chain = new Chain(roster, document.rosters, document.roster_digest, document.format_version);
    if (document.format === "quorate-equivocation") {
      check(!chain.isSuperseded, "the evidence does not follow from the given roster");
      verifyEquivocation(chain.roster, document);
      return {};
    }
    requireEqual("format", document.format, "quorate-proof");
    return verifyProof(chain, document, visit);
  } finally {
    closeSync(descriptor);
  }
}

/** @param {any} error @returns {Verdict} A TypeError comes from a JSON value of the wrong type. */
export const classifyError = (error) => (error instanceof Rejection ? error.verdict : error.syscall || error.code?.startsWith("ERR_PARSE_ARGS") ? "unreadable" : "invalid");

/**
 * Writes synchronously. console.log queues without bound behind a full pipe, and ignores errors.
 * @param {string} line is printed in ASCII, so that a bulletin cannot control the terminal
 */
function printLine(line) {
  const bytes = Buffer.from(`${line.replace(/[^ -~]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`)}\n`);
  for (let offset = 0; offset < bytes.length; ) offset += retryTransfer(() => writeSync(1, bytes, offset));
}

/** @param {string[]} args @returns the exit code */
function runCommand(args) {
  try {
    const { values, positionals: paths } = parseArgs({ args, options: { cutoff: { type: "string" }, "require-complete": { type: "boolean" } }, allowPositionals: true });
    check(paths.length === 2, "usage: node verify.mjs [--cutoff TIME] [--require-complete] ROSTER FILE", "unreadable");
    const [cutoff, report] = [values.cutoff === undefined ? null : parseCutoff(values.cutoff), new CutoffReport()];
    const roster = readRoster(readFileSync(paths[0]));
    const { exporter, completeThrough, proven, timeRange, unconfirmed = [], outside = [] } = verifyFile(roster, paths[1], (bulletin) => {
      const verdict = cutoff === null ? undefined : compareWithCutoff(roster, bulletin, cutoff);
      if (verdict) report.addBulletin(bulletin, verdict);
      printLine(JSON.stringify({ ...bulletin.record, release: bulletin.release ? formatInterval(bulletin.release) : undefined, cutoff: verdict }));
    }, cutoff !== null);
    formatRanges(unconfirmed, "certified, not confirmed: a later epoch can have other content there").forEach(printLine);
    formatRanges(subtractRanges(outside, unconfirmed), "confirmed, outside the retained history").forEach(printLine);
    formatRanges(intersectRanges(outside, unconfirmed), "certified, outside the retained history").forEach(printLine);
    if (completeThrough !== undefined) {
      if (exporter === null && proven) printLine("nobody signs the export: only its checkpoints show that it is complete");
      else printLine(completeThrough === null ? "the export may be partial" : `the exporter states that the export is complete through ${formatTime(completeThrough)}`);
      formatCompleteness(proven ?? null).forEach(printLine);
    }
    const exceedsPeriod = proven && timeRange && !enclosesRange(proven, timeRange);
    if (exceedsPeriod) printLine("the proven period does not enclose the selected times");
    check(!values["require-complete"] || (proven?.omissions.length === 0 && !proven.lost && !exceedsPeriod), "the file does not prove that it is complete");
    const coversCutoff = cutoff === null || (proven && coversPromptReleases(proven, timeRange ? selectEarlier(timeRange.latest, cutoff) : cutoff));
    check(!values["require-complete"] || coversCutoff, "the proven period ends too early to have every bulletin that met the cutoff");
    if (cutoff !== null) report.formatLines(cutoff).forEach(printLine);
    printLine(`valid under roster ${roster.digest.toString("hex")}`);
    return 0;
  } catch (error) {
    try {
      printLine(`${classifyError(error)}: ${/** @type {Error} */ (error).message}`);
    } catch (writeError) {
      console.error(`cannot write the output: ${/** @type {Error} */ (writeError).message}`);
      return 2;
    }
    return classifyError(error) === "invalid" ? 1 : 2;
  }
}

if (process.argv[1] && realpathSync(process.argv[1]) === fileURLToPath(import.meta.url)) process.exitCode = runCommand(process.argv.slice(2));
