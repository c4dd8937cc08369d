package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

func newTokenCommand() *cobra.Command {
	return addSubcommands(&cobra.Command{
		Use:   "token",
		Short: "Create, limit and replace API tokens",
		Long: `A token file has one token a line, followed by its name and limits if it has any, and # starts a comment. A node accepts
all of them and rereads the file when it changes, and a client sends the first. These commands never print a token.`,
		Example: `  quorate token create api-token
  quorate token add api-token      # the old and the new token work
  quorate token prune api-token    # once all clients have the new token`,
	}, &cobra.Command{
		Use:     "create FILE",
		Short:   "Create a private token file with one random token",
		Example: "  quorate token create /etc/quorate/api-token",
		Args:    cobra.ExactArgs(1),
		RunE:    createTokenFile,
	}, newTokenAddCommand(), newTokenPruneCommand())
}

func newTokenAddCommand() *cobra.Command {
	var rights keyfile.Rights
	var expires, outputPath string
	command := &cobra.Command{
		Use:   "add FILE",
		Short: "Add a random token; the others stay valid",
		Long: `A token without a name becomes the first line. The first token of a name becomes the last line. A later one precedes
the others of its name, and keeps each limit that no flag replaces. Every limit needs --name.`,
		Example: `  quorate token add /etc/quorate/api-token
  quorate token add /etc/quorate/api-token --name equities --publish-topic eq. --read-topic eq. --output equities-token`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("rate") && rights.Rate < 1 {
				return newUsageError(fmt.Errorf("--rate is %d, expected at least 1", rights.Rate))
			}
			if expires != "" {
				instant, err := timearg.Parse(expires, time.Now())
				if err != nil {
					return newUsageError(fmt.Errorf("--expires: %w", err))
				}
				rights.Expires = instant.ToTime()
			}
			counts, err := keyfile.AddToken(arguments[0], &rights, outputPath)
			if limits := strings.Fields(rights.FormatAttributes()); err == nil && len(limits) > 1 {
				fmt.Fprintf(command.OutOrStdout(), "The new token has the limits %s.\n", strings.Join(limits[1:], " "))
			} else if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "The new token has no limits.")
			}
			return reportTokenEdit(command, arguments[0], rights.Name, counts, err)
		},
	}
	flags := command.Flags()
	flags.StringVar(&rights.Name, "name", "", "`name` of the token in the audit log")
	flags.StringArrayVar((*[]string)(&rights.PublishTopics), "publish-topic", nil, "publish only topics with this `prefix` (repeatable)")
	flags.StringArrayVar((*[]string)(&rights.ReadTopics), "read-topic", nil, "read only topics with this `prefix` (repeatable)")
	flags.StringVar(&rights.IDPrefix, "id-prefix", "", "publish only ids with this `prefix`")
	flags.Int64Var(&rights.Rate, "rate", 0, "publish at most this many `bulletins` a second, and in one batch")
	flags.StringVar(&expires, "expires", "", "`time` from which the token is refused, such as 2027-06-30 or +90d")
	flags.StringVar(&outputPath, "output", "", "also write the token alone to this new private `file`, for its client")
	for _, name := range []string{"name", "id-prefix", "expires"} { // An unset shell variable must not remove a limit.
		flags.Lookup(name).Value = nonEmptyValue{flags.Lookup(name).Value}
	}
	return command
}

func newTokenPruneCommand() *cobra.Command {
	var name string
	command := &cobra.Command{
		Use:     "prune FILE",
		Short:   "Revoke every token without a name, or of one name, except the first",
		Example: "  quorate token prune /etc/quorate/api-token\n  quorate token prune /etc/quorate/api-token --name equities",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			counts, err := keyfile.PruneTokens(arguments[0], name)
			return reportTokenEdit(command, arguments[0], name, counts, err)
		},
	}
	command.Flags().StringVar(&name, "name", "", "revoke the older tokens of this `name`")
	command.Flags().Lookup("name").Value = nonEmptyValue{command.Flags().Lookup("name").Value}
	return command
}

func createTokenFile(command *cobra.Command, arguments []string) error {
	if err := keyfile.CreateTokenFile(arguments[0]); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Created %s with one token.\n", arguments[0])
	return nil
}

func reportTokenEdit(command *cobra.Command, path, name string, counts keyfile.TokenCounts, err error) error {
	if err != nil {
		return newUsageError(err)
	}
	qualifier := ""
	if name != "" {
		qualifier = " with name=" + name
	}
	fmt.Fprintf(command.OutOrStdout(), "Updated %s. Valid tokens: %d, previously %d. The first token%s is the newest.\n",
		path, counts.Current, counts.Previous, qualifier)
	return nil
}
