package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the release and the evidence format version",
		Example: "  quorate version",
		Args:    cobra.NoArgs,
		Run:     func(command *cobra.Command, _ []string) { fmt.Fprintln(command.OutOrStdout(), formatVersion()) },
	}
}

func formatVersion() string {
	return fmt.Sprintf("quorate %s (format version %d, proof and export version %d, %s, %s/%s)",
		version.GetRelease(), evidence.FormatVersion, evidence.MaxDocumentVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
