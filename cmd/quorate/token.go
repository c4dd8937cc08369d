package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

func newTokenCommand() *cobra.Command {
	return addSubcommands(&cobra.Command{
		Use:   "token",
		Short: "Create and replace API tokens",
		Long: `A token file has one token a line, and # starts a comment. A node accepts all of them and rereads
the file when it changes, and a client sends the first. These commands never print a token.`,
		Example: `  quorate token create api-token
  quorate token add api-token      # the old and the new token work
  quorate token prune api-token    # once all clients have the new token`,
	}, &cobra.Command{
		Use:     "create FILE",
		Short:   "Create a private token file with one random token",
		Example: "  quorate token create /etc/quorate/api-token",
		Args:    cobra.ExactArgs(1),
		RunE:    createTokenFile,
	}, &cobra.Command{
		Use:     "add FILE",
		Short:   "Insert a random token as the first line; the others stay valid",
		Example: "  quorate token add /etc/quorate/api-token",
		Args:    cobra.ExactArgs(1),
		RunE:    addToken,
	}, &cobra.Command{
		Use:     "prune FILE",
		Short:   "Revoke every token except the first",
		Example: "  quorate token prune /etc/quorate/api-token",
		Args:    cobra.ExactArgs(1),
		RunE:    pruneTokens,
	})
}

func createTokenFile(command *cobra.Command, arguments []string) error {
	if err := keyfile.CreateTokenFile(arguments[0]); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Created %s with one token.\n", arguments[0])
	return nil
}

func addToken(command *cobra.Command, arguments []string) error {
	previousCount, err := keyfile.AddToken(arguments[0])
	return reportTokenEdit(command, arguments[0], previousCount+1, previousCount, err)
}

func pruneTokens(command *cobra.Command, arguments []string) error {
	previousCount, err := keyfile.PruneTokens(arguments[0])
	return reportTokenEdit(command, arguments[0], 1, previousCount, err)
}

func reportTokenEdit(command *cobra.Command, path string, tokenCount, previousCount int, err error) error {
	if err != nil {
		return newUsageError(err)
	}
	fmt.Fprintf(command.OutOrStdout(), "Updated %s. Valid tokens: %d, previously %d. The first token is the newest.\n",
		path, tokenCount, previousCount)
	return nil
}
