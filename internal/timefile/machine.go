package timefile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// ErrNoHostClock means that nothing would reveal a freeze to a reader.
var ErrNoHostClock = errors.New("this may be a virtual machine, whose clocks stop while it is frozen: " +
	"set the node's host_clock_device to the hypervisor's clock, such as /dev/ptp_kvm")

// HostClock reads a clock that runs while the machine is frozen.
type HostClock = func() (time.Duration, error)

// Machine has what a writer and its readers take from their machine. Tests substitute it.
type Machine struct {
	ReadInstant  func() counter.Instant
	DescribeBoot func() (string, error)
	// OpenHostClock opens the device at path. For an empty path it returns nil on a physical machine, and otherwise ErrNoHostClock.
	OpenHostClock func(path string) (HostClock, error)
}

// NewLocalMachine returns the machine that this process runs on.
func NewLocalMachine() *Machine {
	return &Machine{ReadInstant: counter.NewInstantReader(), DescribeBoot: counter.DescribeBoot, OpenHostClock: openLocalHostClock}
}

func openLocalHostClock(path string) (HostClock, error) {
	if path != "" {
		device, err := counter.OpenDevice(path)
		if err != nil {
			return nil, fmt.Errorf("host_clock_device: %w", err)
		}
		return device.Read, nil
	}
	if cpuInfo, err := os.ReadFile("/proc/cpuinfo"); err != nil || !isPhysicalMachine(string(cpuInfo)) {
		return nil, ErrNoHostClock
	}
	return nil, nil //nolint:nilnil // A physical machine needs no such clock.
}

// isPhysicalMachine reports whether cpuInfo has the flags of an x86 processor, without "hypervisor". Other processors have no such flag.
func isPhysicalMachine(cpuInfo string) bool {
	for line := range strings.Lines(cpuInfo) {
		if key, value, _ := strings.Cut(line, ":"); strings.TrimSpace(key) == "flags" {
			flags := strings.Fields(value)
			return slices.Contains(flags, "tsc") && !slices.Contains(flags, "hypervisor")
		}
	}
	return false
}

func (m *Machine) computeBootDigest() ([sha256.Size]byte, error) {
	description, err := m.DescribeBoot()
	return sha256.Sum256([]byte(description)), err
}
