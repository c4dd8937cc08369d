# F37: misread input with exit code 0

**Found by** an independent model-run check. `--from-sequence 0100` exported from 64, `--jsonl ""` published standard input as one bulletin, and an unpaired surrogate of a UTF-16 file was published as U+FFFD.

**Cause.** pflag parses integers in base 0. An empty string meant an absent flag. The UTF-16 decoder of x/text substitutes, and has no strict mode.

**Fix.** `restrictFlagValues` makes every integer flag of every command decimal, and refuses an empty `--jsonl`, `--file`, `--id` or `--cursor-file`. `textfile.NewReader` validates UTF-16 before
the decoder, also for settings, rosters and tokens. The bytes before a read error no longer count as a line.

**Options.** Refusing U+FFFD after decoding would refuse valid text. Refusing every empty flag would break `--cursor "$LAST"` and `--topic ""`, where empty rightly means none.

**Tests.** `testdata/input_checks.txtar`, `TestUTF16IsNeverRepaired`.

**Cost.** Hexadecimal flag values and an empty `--id` are now usage errors.
