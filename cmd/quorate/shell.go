package main

import (
	"os"

	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

// formatCommand returns a shell command that runs this program with arguments.
// It names the program as the user did, so it also works where quorate is not on PATH.
func formatCommand(arguments ...string) string {
	return terminal.JoinForShell(append([]string{os.Args[0]}, arguments...))
}
