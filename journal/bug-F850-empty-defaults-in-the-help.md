# F850: the help printed "(default )"

**Found by** a model-run comparison of the help texts with docs/configuration.md: 16 flags, 9 of them of `quorate node`, ended with `(default )`. 97a26c95 does not have it.

**Cause.** The refusal of a repeated flag wraps each value in a type of its own, for which pflag prints the defaults `0s` and `[]`. The code therefore emptied those defaults, but
also for the flags that it leaves unwrapped. For its own types pflag omits only `0s` and `[]`, and prints an empty default.

**Fix.** Only a wrapped flag gets an empty default.

**Test.** `TestHelpOmitsEmptyDefaults`, over all commands.
