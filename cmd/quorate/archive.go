package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

func newArchiveCommand() *cobra.Command {
	const example = "  quorate archive init /mnt/archive/quorate"
	return addSubcommands(&cobra.Command{Use: "archive", Short: "Prepare a directory for old bulletins", Example: example}, &cobra.Command{
		Use:   "init DIRECTORY",
		Short: "Create and mark a directory for archive_dir",
		Long: `Create DIRECTORY if it is missing, and mark it. A node writes only into an archive_dir that
has this mark or its group's files, and so never fills the mount point of an absent volume.
Run this once while the volume is mounted, and make the node's user the owner of DIRECTORY
and its content. Existing files stay.`,
		Example: example,
		Args:    cobra.ExactArgs(1),
		RunE:    initializeArchive,
	})
}

func initializeArchive(command *cobra.Command, arguments []string) error {
	path := arguments[0]
	if path == "" {
		return newUsageError(errors.New("DIRECTORY is empty, expected a path"))
	} else if err := config.ValidatePath("DIRECTORY", path); err != nil {
		return newUsageError(err)
	} else if err := periodfile.MarkRoot(disk.OS, path); err != nil {
		return err
	}
	availableBytes, totalBytes, err := disk.OS.GetUsage(path)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Marked %s for archive_dir. Its file system has %s free of %s.\n",
		terminal.EscapeControls(path), formatByteCount(float64(availableBytes)), formatByteCount(float64(totalBytes)))
	return nil
}
