package timesource

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testCertificates has the paths of the PEM files of a private CA and of a server that it has certified.
type testCertificates struct{ caFile, certificateFile, keyFile string }

// writeCertificates certifies serverIP for two days from notBefore.
func writeCertificates(t *testing.T, serverIP string, notBefore time.Time) testCertificates {
	t.Helper()
	writePEM := func(blockType string, data []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	_, caKey, _ := ed25519.GenerateKey(nil)
	_, serverKey, _ := ed25519.GenerateKey(nil)
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		NotBefore: notBefore.AddDate(-1, 0, 0), NotAfter: notBefore.AddDate(1, 0, 0),
	}
	server := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(serverIP)}, NotBefore: notBefore, NotAfter: notBefore.AddDate(0, 0, 2)}
	writeCertificate := func(template *x509.Certificate, key ed25519.PrivateKey) string {
		return writePEM("CERTIFICATE", requireValue(x509.CreateCertificate(rand.Reader, template, authority, key.Public(), caKey)))
	}
	return testCertificates{
		caFile: writeCertificate(authority, caKey), certificateFile: writeCertificate(server, serverKey),
		keyFile: writePEM("PRIVATE KEY", requireValue(x509.MarshalPKCS8PrivateKey(serverKey))),
	}
}

func writeCurrentCertificates(t *testing.T) testCertificates {
	t.Helper()
	return writeCertificates(t, "127.0.0.1", time.Now().AddDate(0, 0, -1))
}

// startNTSChrony returns the addresses of a chronyd's NTS and NTP services, once both answer.
func startNTSChrony(t *testing.T, certificates testCertificates, directives string) (ntsAddress, ntpAddress string) {
	t.Helper()
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	listener.Close()
	ntpAddress = startChrony(t, fmt.Sprintf("local stratum 3\nntsprocesses 0\nntsport %d\nntsservercert %s\nntsserverkey %s\n%s",
		listener.Addr().(*net.TCPAddr).Port, certificates.certificateFile, certificates.keyFile, directives))
	waitForSample(t, requireValue(Open(Settings{Address: ntpAddress}, hostCounter)))
	return "nts://" + listener.Addr().String(), ntpAddress
}

func querySource(t *testing.T, source Source, timeout time.Duration) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := source.ReadSample(ctx)
	return err
}

func TestChronyAsNTSSource(t *testing.T) {
	certificates := writeCurrentCertificates(t)
	address, _ := startNTSChrony(t, certificates, "")
	source := requireValue(Open(Settings{Address: address, CAFile: certificates.caFile}, hostCounter))
	for range 20 {
		waitForSample(t, source)
	}
}

// Each server also answers plain NTP.
func TestNTSRefusesWrongCertificate(t *testing.T) {
	current, otherHost := writeCurrentCertificates(t), writeCertificates(t, "127.0.0.9", time.Now().AddDate(0, 0, -1))
	expired := writeCertificates(t, "127.0.0.1", time.Now().AddDate(-5, 0, 0))
	future := writeCertificates(t, "127.0.0.1", time.Now().AddDate(5, 0, 0))
	for name, test := range map[string]struct {
		certificates     testCertificates
		caFile, expected string
	}{
		"other CA":      {current, otherHost.caFile, "unknown authority"},
		"host's roots":  {current, "", "unknown authority"},
		"other host":    {otherHost, otherHost.caFile, "is valid for 127.0.0.9"},
		"expired":       {expired, expired.caFile, errOutsideValidity.Error()},
		"not yet valid": {future, future.caFile, errOutsideValidity.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			address, _ := startNTSChrony(t, test.certificates, "")
			source := requireValue(Open(Settings{Address: address, CAFile: test.caFile}, hostCounter))
			for range 3 {
				if err := querySource(t, source, chronyTimeout); err == nil || !strings.Contains(err.Error(), test.expected) {
					t.Fatalf("error is %v, expected one with %q", err, test.expected)
				}
			}
		})
	}
}

// T7 and T10: true time is years from the host's wall clock.
func TestCertificateIsVerifiedWithoutWallClock(t *testing.T) {
	for _, trueTime := range []time.Time{time.Now().AddDate(-20, 0, 0), time.Now().AddDate(20, 0, 0)} {
		certificates := writeCertificates(t, "127.0.0.1", trueTime.AddDate(0, 0, -1))
		block, _ := pem.Decode(requireValue(os.ReadFile(certificates.certificateFile)))
		presented := requireValue(x509.ParseCertificates(block.Bytes))
		validity, err := verifyCertificates(presented, requireValue(readRoots(certificates.caFile)), "127.0.0.1")
		if err := errors.Join(err, validity.checkTime(trueTime)); err != nil {
			t.Errorf("true time %s: %v", trueTime, err)
		}
	}
}

// replyFilter returns what a proxy sends in place of reply, or nil.
type replyFilter func(reply []byte) []byte

// openProxiedSource returns an NTS source whose replies pass through filter, unless that holds nil.
func openProxiedSource(t *testing.T, filter *atomic.Pointer[replyFilter]) Source {
	t.Helper()
	certificates := writeCurrentCertificates(t)
	ntsAddress, ntpAddress := startNTSChrony(t, certificates, "ntsntpserver 127.0.0.2")
	serverAddress := requireValue(net.ResolveUDPAddr("udp", strings.TrimPrefix(ntpAddress, "ntp://")))
	proxy := requireValue(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: serverAddress.Port}))
	server := requireValue(net.DialUDP("udp", nil, serverAddress))
	var group sync.WaitGroup
	t.Cleanup(func() { proxy.Close(); server.Close(); group.Wait() })
	group.Go(func() {
		for buffer := make([]byte, 2048); ; {
			size, client, err := proxy.ReadFrom(buffer)
			if err != nil {
				return
			}
			_, _ = server.Write(buffer[:size])
			size, _ = server.Read(buffer)
			reply := buffer[:size]
			if filterReply := filter.Load(); filterReply != nil {
				reply = (*filterReply)(reply)
			}
			if reply != nil {
				_, _ = proxy.WriteTo(reply, client)
			}
		}
	})
	source := requireValue(Open(Settings{Address: ntsAddress, CAFile: certificates.caFile}, hostCounter))
	waitForSample(t, source)
	return source
}

func TestNTSRefusesAlteredReplies(t *testing.T) {
	var filter atomic.Pointer[replyFilter]
	var recorded atomic.Pointer[[]byte]
	filter.Store(new(replyFilter(func(reply []byte) []byte { recorded.Store(new(slices.Clone(reply))); return reply })))
	source := openProxiedSource(t, &filter)
	earlierReply := *recorded.Load()
	forgeKiss := func(code string) replyFilter {
		return func(reply []byte) []byte {
			reply[stratumOffset] = 0
			copy(reply[referenceIDOffset:], code)
			return reply
		}
	}
	filters := map[string]replyFilter{
		"replay": func([]byte) []byte { return earlierReply },
		"DENY":   forgeKiss("DENY"), "RATE": forgeKiss("RATE"), "NTSN": forgeKiss("NTSN"),
	}
	for index := range earlierReply {
		// The reply that is truncated to headerSize is one of plain NTP.
		filters[fmt.Sprint("truncated to size ", index)] = func(reply []byte) []byte { return reply[:index] }
		for _, mask := range []byte{0x01, 0x10} {
			filters[fmt.Sprintf("byte %d xor %d", index, mask)] = func(reply []byte) []byte { reply[index] ^= mask; return reply }
		}
	}
	for name, filterReply := range filters {
		filter.Store(&filterReply)
		err := querySource(t, source, chronyTimeout)
		if err == nil || errors.Is(err, ErrDenied) || errors.Is(err, ErrRateLimited) || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: error is %v, expected a refusal of the reply", name, err)
		}
		filter.Store(nil)
		waitForSample(t, source)
	}
}

func TestNTSExchangesKeysAgainAfterLosingAllCookies(t *testing.T) {
	var filter atomic.Pointer[replyFilter]
	source := openProxiedSource(t, &filter)
	filter.Store(new(replyFilter(func([]byte) []byte { return nil })))
	for source.(*ntsSource).session != nil {
		if err := querySource(t, source, 10*time.Millisecond); err == nil {
			t.Fatal("the source gave a sample without a reply, expected an error")
		}
	}
	filter.Store(nil)
	waitForSample(t, source)
}

func TestSilentKeyExchangeTimesOut(t *testing.T) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	source := requireValue(Open(Settings{Address: "nts://" + listener.Addr().String()}, hostCounter))
	if err := querySource(t, source, 10*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected %v", err, context.DeadlineExceeded)
	}
}

func TestNTSSettings(t *testing.T) {
	for address, expected := range map[string]string{
		"nts://time.example": "time.example:4460", "nts://[::1]": "[::1]:4460", "nts://127.0.0.1:1234": "127.0.0.1:1234",
	} {
		if actual := requireValue(Open(Settings{Address: address}, hostCounter)).(*ntsSource).address; actual != expected {
			t.Errorf("the address of %s is %s, expected %s", address, actual, expected)
		}
	}
	certificates := writeCurrentCertificates(t)
	for settings, expected := range map[Settings]string{
		{Address: "nts://"}:                  "time_source",
		{Address: "nts://time.example:0"}:    "time_source",
		{Address: "nts://time.example/path"}: "time_source",
		{Address: "nts://time.example", CAFile: certificates.caFile + ".missing"}: "no such file",
		{Address: "nts://time.example", CAFile: certificates.keyFile}:             "no PEM certificate",
		{Address: "ntp://time.example:123", CAFile: certificates.caFile}:          "not authenticated",
	} {
		if err := settings.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %+v is %v, expected one with %q", settings, err, expected)
		}
	}
}
