# F70: `--check` fails on a fresh package install

**Found by** an independent model-run check, which followed docs/setup.md: the user `quorate` cannot create `/var/lib/quorate`.

**Cause.** Only the unit's `StateDirectory=` created it, at the first start.

**Fix.** `postinst` creates it with the same owner and mode, unless the path exists. Easing the check would hide a real failure outside systemd.

**Test.** `TestInstallCreatesTheDataDirectoryOfTheServiceAccount`. **Cost.** None.
