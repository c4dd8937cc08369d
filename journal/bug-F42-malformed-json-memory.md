# F42: malformed JSON takes a gigabyte

**Found by** an independent model-run check. A peer message of 8 MB with the successor `{"members":[{},{},...]}` took each honest node to 1 GB, and so did
`POST /v1/roster`. Two batches whose `body` was an object with 1,850,000 names took 400 MiB.

**Causes.**

- A list was decoded whole before its length was checked. Three bytes of JSON become a structure of 120 to 190.
- The JSON library reads a whole value before it notices that a string was expected, and indexes every name in it to find duplicates. It does the same for a value that it skips, as in the roster's version check.

**Fix.** Package `jsonlimit` refuses an object or array at its first byte where a scalar is expected, in rosters and publishes. A roster's lists together may have one element for each 112 bytes
of the document, which no valid one reaches, plus 4,096. The version check no longer looks for duplicate names; the decoding after it does.

**Options.** A limit of 4,096 for each list fails for 1,000 predecessors with 1,000 empty members each. A first pass over the tokens would double the parsing of every publish.

**Tests.** `TestMalformedRosterTakesLittleMemory` in `evidence` (nine forms, through both parsers) and `TestMisplacedObjectTakesLittleMemory` in `internal/api`. Every form fails without the fix.

**Cost.** One more function call for each decoded value. A roster with two `format_version` members, of which the last is unknown, is reported as an unknown version and not as invalid JSON.
