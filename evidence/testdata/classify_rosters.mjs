// Usage: node classify_rosters.mjs ROSTER...
// Prints the verdict of verify.mjs on each roster file.

import { readFileSync } from "node:fs";

import { classifyError, readRoster } from "../../verifier/verify.mjs";

for (const path of process.argv.slice(2)) {
  try {
    readRoster(readFileSync(path));
    console.log("valid");
  } catch (error) {
    console.log(classifyError(error));
  }
}
