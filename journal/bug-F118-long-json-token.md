# F118: a long name in a roster still exhausts memory

**Found by** a model-run tester of [F42's fix](bug-F42-malformed-json-memory.md); 84cf6bb has it too. A successor whose only member has a name of 8 MB took each honest node to 287 MiB and wrote a log line of 40 MB.

**Cause.** Several errors quote their input whole, at four bytes for each control character.

**Fix.** A roster's names, strings and numbers have at most 4,096 bytes, which is checked before it is decoded. That covers every later message. The version check, which runs first, quotes 100 characters.

**Test.** The cases `long name`, `long time` and `long format` of `TestMalformedRosterTakesLittleMemory` fail without the fix.

**Cost.** One more pass over a roster's tokens.
