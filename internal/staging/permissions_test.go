package staging

import (
	"log/slog"
	"os"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/version"
)

func TestNoProgramRunsThatOthersCanWrite(t *testing.T) {
	const otherUser = 65534
	changes := map[string]func(directory, path string) error{
		"directory mode": func(directory, _ string) error { return os.Chmod(directory, 0o777) },
		"group mode":     func(directory, _ string) error { return os.Chmod(directory, 0o775) },
		"file mode":      func(_, path string) error { return os.Chmod(path, 0o757) },
	}
	if os.Geteuid() == 0 {
		changes["directory owner"] = func(directory, _ string) error { return os.Chown(directory, otherUser, 0) }
		changes["file owner"] = func(_, path string) error { return os.Chown(path, otherUser, 0) }
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			directory, protocol := t.TempDir(), version.GetProtocol()+1
			stageScript(t, directory, "v1", protocol)
			monitor := &Monitor{Directory: directory, Logger: slog.New(slog.DiscardHandler)}
			state := monitor.Refresh(t.Context(), protocol)
			if !state.IsUsable() {
				t.Fatalf("the state is %+v before the change, expected a usable program", state)
			} else if err := change(directory, state.Path); err != nil {
				t.Fatal(err)
			}
			if state = monitor.Refresh(t.Context(), protocol); state.Err == nil || state.Release != "" {
				t.Errorf("the state is %+v, expected an error and no run of the program", state)
			}
			if program, err := FindSuccessor(directory, protocol); err == nil || program.Path != "" {
				t.Errorf("FindSuccessor returns %q and %v, expected an error", program.Path, err)
			}
		})
	}
}
