package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/internal/config"
)

// nonEmptyFlagNames are the flags whose absence selects other behavior than an unset shell variable should.
var nonEmptyFlagNames = []string{
	"jsonl", "file", "cursor-file", "id", "sender", "from-time", "to-time", "config", "url", "token-file", "address", "output", "exec",
	"key", "ref", "topic-prefix", "as-of", "timestamp-url", "timestamp-ca",
}

var decimalPattern = regexp.MustCompile(`^([+-]?)0*(0|[1-9][0-9_]*)$`)

// decimalValue is an integer flag in base 10. pflag reads a leading zero as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	match := decimalPattern.FindStringSubmatch(text)
	if match == nil {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(match[1] + match[2])
}

// nonEmptyValue is a string flag that refuses an empty value.
type nonEmptyValue struct{ pflag.Value }

func (v nonEmptyValue) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty: give one, or omit the flag")
	}
	return v.Value.Set(text)
}

// singleValue refuses a second value of flag, which would silently replace the first.
type singleValue struct {
	pflag.Value
	flag *pflag.Flag
}

func (v singleValue) Set(text string) error {
	previous := v.String()
	if err := v.Value.Set(text); err != nil || !v.flag.Changed || v.String() == previous {
		return err
	}
	return fmt.Errorf("the flag is already %q, expected one value", previous)
}

// outputPathValue is a flag that names a file or directory to create.
type outputPathValue struct{ pflag.Value }

func (v outputPathValue) Set(text string) error {
	return errors.Join(config.ValidatePath("the value", text), v.Value.Set(text))
}

// restrictFlagValues applies the types above to the flags of command and its subcommands.
func restrictFlagValues(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		_, isRepeatable := flag.Value.(pflag.SliceValue)
		if slices.Contains([]string{"int", "int32", "int64", "uint", "uint32", "uint64"}, flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		} else if slices.Contains(nonEmptyFlagNames, flag.Name) || flag.Name == "topic" && isRepeatable {
			flag.Value = nonEmptyValue{flag.Value}
		}
		// The flags of a node are settings, which a later one overrides as it does the file.
		if !isRepeatable && flag.Value.Type() != "bool" && command.Name() != "node" {
			flag.Value = singleValue{flag.Value, flag}
		}
		if flag.Name == "dir" || flag.Name == "output" || flag.Name == "cursor-file" {
			flag.Value = outputPathValue{flag.Value}
		}
		switch flag.Value.(type) {
		case nonEmptyValue, singleValue:
			// The help omits "0s" and "[]" only for the types of pflag, and "" only for the others.
			if flag.DefValue == "0s" || flag.DefValue == "[]" {
				flag.DefValue = ""
			}
		}
	})
	for _, subcommand := range command.Commands() {
		restrictFlagValues(subcommand)
	}
}
