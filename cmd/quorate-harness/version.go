package main

import (
	"os"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

func init() {
	if protocol := os.Getenv(harness.ProtocolVariable); protocol != "" {
		version.SetProtocol(protocol)
	}
}

// newVersionCommand answers the node that checks this program as a staged one.
func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "version --json", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return json.MarshalWrite(command.OutOrStdout(), version.Build{Release: version.GetRelease(), Protocol: version.GetProtocol()})
		},
	}
	command.Flags().Bool("json", true, "print JSON")
	return command
}
