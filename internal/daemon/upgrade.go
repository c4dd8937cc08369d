package daemon

import (
	"fmt"
	"os"
	"syscall"

	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/staging"
)

// ExecuteProgram replaces this process by program, with the same id, arguments and environment. It returns only after a failure.
// Call it on the main thread, which alone has the signal for the parent's death.
func ExecuteProgram(program staging.Program) error {
	return fmt.Errorf("execute %s: %w", program.Path, syscall.Exec(program.Path, os.Args, os.Environ()))
}

// ExecuteStagedProgram calls ExecuteProgram if the rosters on disk name a later protocol than this program's, and that one is staged.
// After an error this program can still serve its records.
func ExecuteStagedProgram(configPath string, flags *pflag.FlagSet) error {
	directory, protocol, err := config.LoadUpgradeSettings(configPath, flags)
	if err != nil {
		return nil //nolint:nilerr // config.LoadNode reports it.
	}
	program, err := staging.FindSuccessor(directory, protocol)
	if program.Path == "" {
		return err
	}
	return ExecuteProgram(program)
}
