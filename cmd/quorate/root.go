package main

import "github.com/spf13/cobra"

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "quorate",
		Short: "Byzantine fault-tolerant bulletins with trusted time",
		Long: `quorate delivers each member's bulletins to every honest member of a group, with one
agreed time interval and a proof that verifies offline, while fewer than a third of the
members lie or crash.`,
		Example: `  quorate dev --demo    # publish, deliver and verify one bulletin on a temporary cluster
  quorate dev           # keep a local cluster running, and print commands to try`,
		Version:       formatVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetVersionTemplate("{{.Version}}\n")
	addCommandGroup(root, "Run nodes:",
		newDevCommand(),
		newInitCommand(),
		newNodeCommand(),
		newArchiveCommand(),
		newUpgradeCommand(),
	)
	addCommandGroup(root, "Use a node:",
		newPublishCommand(),
		newOutcomeCommand(),
		newSubscribeCommand(),
		newGetCommand(),
		newQueryCommand(),
		newTimeCommand(),
		newStatusCommand(),
	)
	addCommandGroup(root, "Audit:",
		newExportCommand(),
		newVerifyCommand(),
		newRenewCommand(),
	)
	addCommandGroup(root, "Set up a group:",
		newKeygenCommand(),
		newRosterCommand(),
		newTokenCommand(),
	)
	root.AddCommand(newVersionCommand())
	restrictFlagValues(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// addSubcommands makes parent print its help without arguments, and reject an unknown subcommand.
func addSubcommands(parent *cobra.Command, subcommands ...*cobra.Command) *cobra.Command {
	parent.Args = cobra.NoArgs
	parent.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	parent.AddCommand(subcommands...)
	return parent
}

// requireFlags marks flags of command as required. It panics on an undeclared name.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
