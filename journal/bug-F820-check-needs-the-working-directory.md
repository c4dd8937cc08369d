# F820: `quorate node` fails in a working directory that its user cannot read

**Found by** a model-run tester, who followed the set-up with the package.

**How it showed.** From `/root`, `quorate node --config /etc/quorate/config.toml --check` as the user `quorate` printed only `stat .: permission denied`.
That needs `PWD` in the environment: `setpriv` keeps it, and the command passed without it.

**Cause.** The check that `archive_dir` is outside `data_dir` resolved an empty `archive_dir`, or a bucket's name, against the working directory.

**Fix.** It resolves only a directory that is set.

**Test.** `TestAbsolutePathsNeedNoWorkingDirectory`.
