package timesource

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const chronyTimeout = 20 * time.Second

// startChrony runs chronyd on a loopback port, as a server of the host clock. With -x it does not control that clock.
func startChrony(t *testing.T, directives string) (address string) {
	t.Helper()
	program, err := exec.LookPath("chronyd")
	if err != nil {
		t.Skip("chronyd is not on the PATH")
	}
	account, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	port, directory := connection.LocalAddr().(*net.UDPAddr).Port, t.TempDir()
	connection.Close()
	configPath := filepath.Join(directory, "chrony.conf")
	config := fmt.Sprintf("port %d\nbindaddress 127.0.0.1\nallow 127.0.0.1\ncmdport 0\nbindcmdaddress /\npidfile %s\n%s\n",
		port, filepath.Join(directory, "chronyd.pid"), directives)
	if err := os.WriteFile(configPath, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}

	command := exec.CommandContext(t.Context(),
		program, "-x", "-d", "-4", "-U", "-u", account.Username, "-f", configPath)
	output := new(bytes.Buffer)
	command.Stdout, command.Stderr = output, output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() {
			t.Logf("chronyd output:\n%s", output)
		}
	})
	return fmt.Sprintf("ntp://127.0.0.1:%d", port)
}

func TestUnsynchronizedChronyIsNoKissOfDeath(t *testing.T) {
	source, err := Open(Settings{Address: startChrony(t, "")}, hostCounter)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), chronyTimeout)
	defer cancel()
	for ; !errors.Is(err, errUnsynchronized); time.Sleep(5 * time.Millisecond) {
		if _, err = source.ReadSample(ctx); err == nil || ctx.Err() != nil || errors.Is(err, ErrRateLimited) || errors.Is(err, ErrDenied) {
			t.Fatalf("error is %v, expected %v", err, errUnsynchronized)
		}
	}
}

// waitForSample fails the test unless source gives a sample, and that agrees with the host clock.
func waitForSample(t *testing.T, source Source) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), chronyTimeout)
	defer cancel()
	for ; ; time.Sleep(5 * time.Millisecond) {
		before := evidence.Time(time.Now().UnixNano())
		sample, err := source.ReadSample(ctx)
		if ctx.Err() != nil {
			t.Fatalf("no sample within %s: %v", chronyTimeout, err)
		} else if err != nil {
			continue
		}
		interval := sample.Project(hostCounter.Read(), 0)
		if call := (evidence.Interval{Earliest: before, Latest: evidence.Time(time.Now().UnixNano())}); !interval.Overlaps(call) {
			t.Fatalf("sample is %v, expected an overlap with the host clock's %v", interval, call)
		}
		return
	}
}

func TestChronyAsSource(t *testing.T) {
	source := requireValue(Open(Settings{Address: startChrony(t, "local stratum 3")}, hostCounter))
	for range 20 {
		waitForSample(t, source)
	}
}
