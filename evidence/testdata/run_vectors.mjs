// Usage: node run_vectors.mjs ROSTER INDEX
// Checks verify.mjs against an index of vectors, and prints each disagreement.

import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";

import { classifyError, compareWithCutoff, isValidKey, isValidSignature, parseCutoff, readRoster, verifyFile } from "../../verifier/verify.mjs";

const [rosterPath, indexPath] = process.argv.slice(2);
const roster = readRoster(readFileSync(rosterPath));
const index = JSON.parse(readFileSync(indexPath, "utf8"));
const decodeHex = (text) => Buffer.from(text, "hex");

function checkEqual(description, actual, expected, detail = "") {
  if (actual !== expected) console.log(`${description}: result is ${actual}, expected ${expected} ${detail}`);
}

checkEqual("roster digest", roster.digest.toString("hex"), index.roster_digest);
for (const { file, description, verdict } of index.files) {
  try {
    verifyFile(roster, join(dirname(indexPath), file), () => {});
    checkEqual(description, "valid", verdict);
  } catch (error) {
    checkEqual(description, classifyError(error), verdict, error.stack);
  }
}
for (const { description, key, message, signature, valid } of index.signatures ?? []) {
  checkEqual(description, isValidSignature(decodeHex(key), decodeHex(message), decodeHex(signature)), valid);
}
for (const key of index.invalid_keys ?? []) checkEqual(`key ${key}`, isValidKey(decodeHex(key)), false);
for (const { file, cutoff, verdicts } of index.cutoffs ?? []) {
  const actual = [];
  verifyFile(roster, join(dirname(indexPath), file), (bulletin) => actual.push(compareWithCutoff(roster, bulletin, parseCutoff(cutoff))));
  checkEqual(`${file} with cutoff ${cutoff}`, actual.join(), verdicts.join());
}
for (const { file, proven } of index.completeness ?? []) {
  const actual = verifyFile(roster, join(dirname(indexPath), file), () => {}).proven;
  checkEqual(`completeness of ${file}`, JSON.stringify(actual), JSON.stringify(proven));
}
for (const { file, ranges } of index.outside_history ?? []) {
  const actual = verifyFile(roster, join(dirname(indexPath), file), () => {}).outside;
  checkEqual(`bulletins of ${file} outside the retained history`, JSON.stringify(actual), JSON.stringify(ranges));
}
