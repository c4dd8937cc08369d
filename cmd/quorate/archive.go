package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/objectstore"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

func newArchiveCommand() *cobra.Command {
	const example = `  quorate archive init /mnt/archive/quorate
  quorate archive init s3://bulletins/quorate --archive-endpoint https://s3.example.com \
    --archive-credentials-file s3-credentials`
	var bucket objectstore.Settings
	initCommand := &cobra.Command{
		Use:   "init DIRECTORY|s3://BUCKET/PREFIX",
		Short: "Mark a directory for archive_dir, or a prefix for archive_url",
		Long: `Create DIRECTORY if it is missing, and mark it. A node writes only into an archive_dir that
has this mark or its group's files, and so never fills the mount point of an absent volume.
Run this once while the volume is mounted, and make the node's user the owner of DIRECTORY
and its content. Existing files stay. For archive_url, the bucket must exist.`,
		Example: example,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if bucket == (objectstore.Settings{}) && !strings.HasPrefix(arguments[0], objectstore.Scheme) {
				return initializeDirectory(command, arguments[0])
			}
			bucket.URL = arguments[0]
			return initializeBucket(command, bucket)
		},
	}
	config.BindBucketFlags(initCommand.Flags(), &bucket)
	return addSubcommands(&cobra.Command{Use: "archive", Short: "Prepare a directory for old bulletins", Example: example}, initCommand)
}

func initializeBucket(command *cobra.Command, settings objectstore.Settings) error {
	bucket, err := objectstore.NewBucket(settings)
	if err != nil {
		return newUsageError(err)
	} else if err := periodfile.MarkRoot(bucket.OpenFS(), settings.GetRoot()); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Marked %s for archive_url.\n", terminal.EscapeControls(settings.URL))
	return nil
}

func initializeDirectory(command *cobra.Command, path string) error {
	if path == "" {
		return newUsageError(errors.New("DIRECTORY is empty, expected a path"))
	} else if err := config.ValidatePath("DIRECTORY", path); err != nil {
		return newUsageError(err)
	} else if err := textfile.CreateDirectory(filepath.Dir(filepath.Clean(path)), 0o755); err != nil { // The node's user must pass it.
		return err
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
