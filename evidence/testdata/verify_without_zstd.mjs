// Usage: node verify_without_zstd.mjs ROSTER FILE
// Runs verify.mjs as on a Node.js before 22.15.

import { fileURLToPath } from "node:url";
import zlib from "node:zlib";

delete zlib.zstdDecompressSync;
process.argv[1] = fileURLToPath(new URL("../../verifier/verify.mjs", import.meta.url));
await import(process.argv[1]);
