# Set-up: roster signatures, the test cluster's time source, settings

## What an identity key signs

Every node verifies all `n` roster signatures at each start. The first layout had identity keys sign the roster's
whole signed part, about 87 bytes a member. Ed25519 hashes the message once per signature, so a node would hash
`n` copies of it: about 87 MB at 1,000 members, and 87 GB when 1,000 nodes start on one machine (computed, not measured).

Identity keys now sign 41 bytes: the domain, the tag and the roster's digest, like every other signed message.
Measured once on the shared 32-core machine, with 1,000 members:

| Command | Wall time |
| --- | --- |
| `quorate init --nodes 1000` (6,001 synced files, 32 directories at a time) | 1.2 s |
| `quorate node --check` (parse, validate 2,000 keys, verify 1,000 signatures) | 0.19 s |

## The time source that `init` writes

| Option | Problem |
| --- | --- |
| None | The node would not start without a flag. |
| `system`, with some `system_clock_error` | `init` would state an error bound for a clock that it knows nothing about. The value would also stay in force when someone later passes `--time-source system`, which defeats making it required. |
| `ntp://127.0.0.1:123` | It sends packets to whatever runs there, and most hosts serve no NTP. |
| `ntp://127.0.0.1:BASE`, the UDP twin of the cluster's first port | It needs `quorate dev` or `--time-source`. |

Chosen: the last. With no server there, a node starts and refuses time, which is safe. `quorate dev` serves that port and
passes no flags, so a node that the user kills is restarted with the same short command.

`dev` serves the host's time at its start plus `CLOCK_MONOTONIC_RAW`. Serving the wall clock would turn each step or fast
slew by the host's time daemon into all sources jumping together, which nodes rightly refuse.

## Signing checks the firm's own entry

Looking up the signer by identity key is not enough: the collecting firm could keep that key and substitute the node key,
then publish under the victim's name with the victim's signature on the roster. `roster sign` therefore compares the entry
with the firm's own `member.json`. A program cannot check the other firms' keys, so the procedure has firms compare the digest.

## Settings are declared once, as flags

A TOML struct beside a flag set needs each name, default and parser twice. Instead the file is decoded to a map and each key is
applied to the flag of that name, so both inputs share one parser, and "was it set" is one bit.

Settings, roster, member, key and token files were rewritten in 131 variants, as editors and other systems save them. Byte order
marks, UTF-16, CRLF and blank lines load. Files with bare CR line ends, and invalid TOML or JSON, are refused with a message.
