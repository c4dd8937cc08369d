// Package staging keeps the programs that an operator has staged for later peer protocols. Only Stage writes to their
// directory, and no node calls it, so neither a request nor a peer can name a program to run.
package staging

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

const (
	// executableMode lets the node's user run a program that root has staged.
	executableMode = 0o755
	// commandTimeout ends a staged program that does not exit.
	commandTimeout = time.Minute
	// checkVariable is set in the environment of a staged program that runs for a check.
	checkVariable = "QUORATE_STAGED_CHECK"
)

// IsRunForCheck reports whether this process is a staged program that another one checks.
func IsRunForCheck() bool { return os.Getenv(checkVariable) != "" }

// namePattern has a program's protocol and SHA-256, so that one rename stages it.
var namePattern = regexp.MustCompile(`^quorate-([1-9][0-9]{0,14})-([0-9a-f]{64})$`)

var errChanged = errors.New("has changed since it was staged")

// Program is a staged file. The zero value stands for none.
type Program struct {
	Path     string
	Protocol uint64
	// Digest is the SHA-256 that the file had when it was staged.
	Digest evidence.Digest
	info   fs.FileInfo
}

// listPrograms returns none if directory does not exist.
func listPrograms(directory string) (programs []Program, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		program := Program{Path: filepath.Join(directory, entry.Name())}
		if match := namePattern.FindStringSubmatch(entry.Name()); match != nil && program.Digest.UnmarshalText([]byte(match[2])) == nil {
			program.Protocol, _ = strconv.ParseUint(match[1], 10, 64) // namePattern admits only valid numbers.
			if program.info, _ = os.Stat(program.Path); program.info != nil {
				programs = append(programs, program)
			}
		}
	}
	return programs, err
}

// selectProgram returns the program of groupProtocol if that is later than this program's, and otherwise that of the latest protocol
// after this program's. Of two with one protocol, which an interrupted Stage leaves, it returns the newer.
func selectProgram(directory string, groupProtocol uint64) (selected Program, err error) {
	programs, err := listPrograms(directory)
	for _, program := range programs {
		if own := version.GetProtocol(); program.Protocol <= own || groupProtocol > own && program.Protocol != groupProtocol {
			continue
		}
		if program.Protocol > selected.Protocol ||
			program.Protocol == selected.Protocol && program.info.ModTime().After(selected.info.ModTime()) {
			selected = program
		}
	}
	if err == nil && selected.Path != "" {
		if err := errors.Join(checkWriters(directory), checkWriters(selected.Path)); err != nil {
			return Program{}, err
		}
	}
	return selected, err
}

// checkWriters requires that only root and this process's user can change the file or directory at path.
func checkWriters(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	} else if permissions := info.Mode().Perm(); permissions&0o022 != 0 { // The group's bits are also the mask of an ACL.
		return fmt.Errorf("%s has mode %04o, expected no write access for group and others: run `chmod go-w %s`", path, permissions, path)
	} else if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != 0 && owner != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d, expected root: run `chown root %s` if you trust its content", path, owner, path)
	}
	return nil
}

// FindSuccessor returns the unchanged program of groupProtocol, or none if that is not staged or not later than this program's.
func FindSuccessor(directory string, groupProtocol uint64) (Program, error) {
	program, err := selectProgram(directory, groupProtocol)
	if err != nil || program.Protocol != groupProtocol || program.Path == "" {
		return Program{}, err
	}
	if err := program.verifyDigest(); err != nil {
		return Program{}, err
	}
	return program, nil
}

func (p Program) verifyDigest() error {
	digest, err := copyFile(io.Discard, p.Path)
	if err == nil && digest != p.Digest {
		err = fmt.Errorf("%s %w: its SHA-256 is %s", p.Path, errChanged, digest)
	}
	return err
}

// isSameFile reports whether info describes the file of p as it was listed.
func (p Program) isSameFile(info fs.FileInfo) bool {
	return p.info != nil && info != nil && os.SameFile(p.info, info) &&
		p.info.Size() == info.Size() && p.info.Mode() == info.Mode() && p.info.ModTime().Equal(info.ModTime())
}

// copyFile writes the file at path to output, and returns its SHA-256.
func copyFile(output io.Writer, path string) (evidence.Digest, error) {
	source, err := os.Open(path)
	if err != nil {
		return evidence.Digest{}, err
	}
	defer source.Close()
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(output, hash), source)
	return evidence.Digest(hash.Sum(nil)), err
}

// runProgram returns the standard output of the program at path. An error has its standard error.
func runProgram(ctx context.Context, path string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, path, arguments...)
	command.Env, command.WaitDelay = append(os.Environ(), checkVariable+"=1"), time.Second
	output, err := command.Output()
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%w: %.500q", err, bytes.TrimSpace(failure.Stderr))
	}
	return output, err
}

func readBuild(ctx context.Context, path string) (build version.Build, err error) {
	output, err := runProgram(ctx, path, "version", "--json")
	if err == nil {
		err = json.Unmarshal(output, &build)
	}
	if err == nil && build.Protocol == 0 {
		err = errors.New("the output has no protocol")
	}
	if err != nil {
		return build, fmt.Errorf("`version --json` fails, expected a quorate binary for this host that has `quorate upgrade`: %w", err)
	}
	return build, nil
}

// Stage copies the binary at source into directory, in place of any other with its protocol. It refuses one before groupProtocol.
func Stage(ctx context.Context, directory, source string, groupProtocol uint64) (program Program, build version.Build, err error) {
	if info, err := os.Stat(source); err != nil {
		return program, build, err
	} else if !info.Mode().IsRegular() {
		return program, build, fmt.Errorf("%s is not a regular file, expected a quorate binary", source)
	}
	if err := createDirectory(directory); err != nil {
		return program, build, err
	} else if err := checkWriters(directory); err != nil {
		return program, build, err
	}
	file, err := os.CreateTemp(directory, ".staging-")
	if err != nil {
		return program, build, err
	}
	defer os.Remove(file.Name())
	program.Digest, err = copyFile(file, source)
	if err := errors.Join(err, file.Chmod(executableMode), file.Sync(), file.Close()); err != nil {
		return program, build, err
	}
	if build, err = readBuild(ctx, file.Name()); err != nil {
		return program, build, fmt.Errorf("%s: %w", source, err)
	} else if build.Protocol < groupProtocol {
		return program, build, fmt.Errorf("%s speaks protocol %d, expected at least the group's, %d", source, build.Protocol, groupProtocol)
	}
	program.Protocol, program.Path = build.Protocol, filepath.Join(directory, fmt.Sprintf("quorate-%d-%s", build.Protocol, program.Digest))
	if err := os.Rename(file.Name(), program.Path); err != nil {
		return program, build, err
	}
	programs, err := listPrograms(directory)
	for _, other := range programs {
		if other.Protocol == program.Protocol && other.Path != program.Path {
			err = errors.Join(err, os.Remove(other.Path))
		}
	}
	return program, build, errors.Join(err, textfile.SyncParent(program.Path))
}

// createDirectory gives a new directory executableMode, whatever the umask.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := textfile.CreateDirectory(path, executableMode); err != nil {
		return err
	}
	return os.Chmod(path, executableMode)
}
