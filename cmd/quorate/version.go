package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/evidence"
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

// formatVersion reports the module version, which the Go toolchain derives from the git tag or commit.
func formatVersion() string {
	version := "(unknown)"
	if info, found := debug.ReadBuildInfo(); found {
		version = info.Main.Version
	}
	return fmt.Sprintf("quorate %s (format version %d, %s, %s/%s)",
		version, evidence.FormatVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
