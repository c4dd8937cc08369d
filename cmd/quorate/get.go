package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

func newGetCommand() *cobra.Command {
	var (
		flags                   connection
		printsProof, printsBody bool
	)
	command := &cobra.Command{
		Use:   "get SENDER SEQUENCE",
		Short: "Print one bulletin or its proof",
		Long:  "Print one delivered bulletin, its body, or the proof that `quorate verify` checks offline.",
		Example: `  quorate get --config node-0/config.toml node-0 1
  quorate get node-0 1 --proof > proof.json
  quorate get node-0 7 --body > report.pdf`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) != 2 {
				return fmt.Errorf("the arguments are %q, expected SENDER SEQUENCE, such as node-0 42", arguments)
			}
			return nil
		},
	}
	command.Flags().BoolVar(&printsProof, "proof", false, "print the proof, a JSON document")
	command.Flags().BoolVar(&printsBody, "body", false, "print only the body; exact bytes, unless the output is a terminal")
	flags.addStaleFlag(command)
	flags.bindCommand(command, func(node *client.Client, arguments []string) error {
		sequence, err := strconv.ParseUint(arguments[1], 10, 64)
		if err != nil || sequence == 0 || arguments[0] == "" {
			return newUsageError(fmt.Errorf("the arguments are %q, expected a member's name and a sequence from 1", arguments))
		}
		ctx, cancel := context.WithTimeout(command.Context(), lookupTimeout)
		defer cancel()
		output := command.OutOrStdout()
		if printsProof {
			proof, err := node.GetProof(ctx, arguments[0], sequence)
			if err == nil {
				_, err = output.Write(jsonline.Escape(proof, 0))
			}
			return err
		}
		record, err := node.GetRecord(ctx, arguments[0], sequence)
		switch {
		case err != nil:
		case flags.isJSON:
			err = printJSONLine(output, record)
		case printsBody && !isTerminal(output):
			_, err = output.Write(record.Body)
		case printsBody:
			_, err = io.WriteString(output, formatBody(record.Body, ""))
		default:
			_, err = io.WriteString(output, formatRecord(record))
		}
		return err
	})
	command.MarkFlagsMutuallyExclusive("body", "proof")
	command.MarkFlagsMutuallyExclusive("body", "json")
	return command
}

func formatRecord(record *evidence.Record) string {
	var text strings.Builder
	addField := func(name, value string) {
		if value != "" {
			fmt.Fprintf(&text, "%-9s %s\n", name, terminal.Escape(value))
		}
	}
	addField("Bulletin", fmt.Sprint(record.Sender, " ", record.Sequence))
	addField("ID", record.ID)
	addField("Topic", record.Topic)
	for _, name := range slices.Sorted(maps.Keys(record.Headers)) {
		addField("Header", name+"="+record.Headers[name])
	}
	for _, ref := range record.Refs {
		addField("Ref", fmt.Sprint(ref.Sender, " ", ref.Sequence))
	}
	addField("Interval", formatInterval(record.Interval))
	addField("Digest", record.Digest.String())
	addField("Body", terminal.FormatCount(len(record.Body), "byte"))
	return text.String() + formatBody(record.Body, "  ")
}

// formatBody keeps line breaks. An indent keeps the lines of a body from imitating other output.
func formatBody(body []byte, indent string) string {
	if !utf8.Valid(body) {
		return indent + "(binary data: redirect the output of --body to a file)\n"
	}
	var text strings.Builder
	for line := range strings.Lines(string(body)) {
		text.WriteString(indent + terminal.Escape(strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")) + "\n")
	}
	return text.String()
}
