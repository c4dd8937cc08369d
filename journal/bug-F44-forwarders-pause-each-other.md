# F44: a faulty root makes honest nodes pause each other

**Found by** an independent model-run check. A member repeats an envelope of 38 bytes, or as the relay a shard. Honest nodes forward each copy, the recipient charges the forwarder 5 µs, and pauses
its connection. The time rounds behind it stop. Without time nobody judges the relay.

**Cause.** The forwarder limited bytes, and for the relay nothing. The recipient counted messages too.

**Fix.** A forwarder never sends more for one root than the recipient lets it.

- It charges the root the recipient's cost, times `4n` for the relay and `8n` for the others. That is half and a quarter of the smallest share that a flood can leave it.
  At 61 members the relay gets 820 messages a second, where a block and a certificate in each shortest cycle take 660.
- A sibling that the scripts do not show: the relay's *large* envelopes with forged tags paused a forwarder too. Their bytes cannot have a fixed limit, since honest bulk data takes the same path.
  So a member that gets over 16 MiB of useless envelopes, and then over 2 MB/s at 61 members, sends the forwarder a *refusal* for that root, which holds for 10 s. A false refusal costs only its sender.

**Options.**

- Drop a forwarder's excess and do not pause it. A faulty one could then take a core with messages that are read and dropped.
- Exempt whatever names the relay as its root. Any faulty member can name it.

**Tests.** `TestFaultyRootCannotMakeAMemberPauseAnHonestForwarder` and `TestFaultyRelaysShardsCannotMakeAMemberPauseTheirOwner` in `admission`. Without the fix the forwarder is paused within 3.1 s in each of their attacks.

**Cost.** One new peer message. Beyond the rates, the root repairs.
