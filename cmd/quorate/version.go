package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

func newVersionCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the release, the evidence format version and the peer protocol",
		Example: "  quorate version",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isJSON {
				return printJSONLine(command.OutOrStdout(), version.Build{Release: version.GetRelease(), Protocol: version.GetProtocol()})
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), formatVersion())
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the release and the peer protocol as JSON")
	return command
}

func formatVersion() string {
	return fmt.Sprintf("quorate %s (format version %d, proof and export version %d, %s, %s/%s, peer protocol %d)",
		version.GetRelease(), evidence.FormatVersion, evidence.MaxDocumentVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH,
		version.GetProtocol())
}
