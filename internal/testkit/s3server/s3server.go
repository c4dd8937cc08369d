// Package s3server runs SeaweedFS on loopback as a test's S3-compatible store.
package s3server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/objectstore"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// BucketName has Object Lock in compliance mode.
const BucketName = "bulletins"

// SecretKey is the only one that the server accepts.
const SecretKey = "secret/of+the#test;server"

const accessKeyID, region = "quorate-test", "us-east-1"

// Fault answers a request in place of the server, or passes it to forward.
type Fault func(writer http.ResponseWriter, request *http.Request, forward http.Handler)

// Server is SeaweedFS behind a proxy, which fails the test at each request that would delete an object or overwrite an archive file.
type Server struct {
	// Settings reach the prefix "firm/node" through the proxy.
	Settings objectstore.Settings
	// client bypasses the proxy.
	client *minio.Client
	fault  atomic.Pointer[Fault]
	// storedPaths is the set of the paths that the proxy has stored.
	storedPaths sync.Map
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startProcess returns the address of the S3 API, and a context that ends with the process.
func startProcess(t *testing.T, directory string) (string, context.Context) {
	t.Helper()
	const identities = `{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`
	requireNoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), fmt.Appendf(nil, identities, accessKeyID, SecretKey), 0o600))
	basePort, err := localcluster.FindBasePort(4)
	requireNoError(t, err)
	arguments := strings.Fields(`-logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
		-master.volumeSizeLimitMB=256 -volume.max=32 -volume.minFreeSpace=0 -volume.preStopSeconds=0 -filer -filer.localSocket=filer.sock
		-s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0`)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		port := basePort + 2*index
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port+1)) }) // No flag moves it.
	}
	var output bytes.Buffer
	process := exec.CommandContext(t.Context(), "weed", arguments...)
	process.Dir, process.Stderr = directory, &output
	process.Env = []string{"HOME=" + directory, "TMPDIR=" + directory}
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // A panic runs no cleanup.
	requireNoError(t, process.Start())
	running, markExit := context.WithCancel(context.Background())
	go func() { _ = process.Wait(); markExit() }()
	t.Cleanup(func() {
		if <-running.Done(); t.Failed() { // The end of the test's context has killed it.
			t.Logf("the log of SeaweedFS ends with:\n%s", output.Bytes()[max(0, output.Len()-2000):])
		}
	})
	return fmt.Sprint("127.0.0.1:", basePort), running
}

// Start runs a server until the test ends. It skips the test if weed is not on PATH.
func Start(t *testing.T) *Server {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("weed, the program of SeaweedFS, is not on PATH")
	}
	directory := t.TempDir()
	address, running := startProcess(t, directory)
	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKeyID, SecretKey, ""), Region: region, Transport: &http.Transport{}, MaxRetries: 1,
	})
	requireNoError(t, err)
	if !wait.ForCondition(running, 100*time.Millisecond, func() bool {
		_ = client.MakeBucket(running, BucketName, minio.MakeBucketOptions{ObjectLocking: true}) // The next calls show a failure.
		err = client.SetObjectLockConfig(running, BucketName, new(minio.Compliance), new(uint(1)), new(minio.Days))
		for count := 0; count < 2 && err == nil; count++ { // A new master blocks each write but the first for 15 s.
			_, err = client.PutObject(running, BucketName, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{SendContentMd5: true})
		}
		return err == nil
	}) {
		t.Fatal("SeaweedFS has ended, and its last answer is", err)
	}
	s := &Server{client: client}
	proxy := httptest.NewServer(s.newProxy(t, address))
	t.Cleanup(func() { proxy.CloseClientConnections(); proxy.Close() })
	s.Settings = objectstore.Settings{
		URL: objectstore.Scheme + BucketName + "/firm/node", Endpoint: proxy.URL, CredentialsFile: filepath.Join(directory, "credentials"),
	}
	s.WriteCredentials(t, SecretKey)
	return s
}

func (s *Server) newProxy(t *testing.T, address string) http.HandlerFunc {
	t.Helper()
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forward.Transport = &http.Transport{DisableCompression: true}
	forward.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	forward.ModifyResponse = func(response *http.Response) error {
		request := response.Request
		if request.Method == http.MethodPut && response.StatusCode == http.StatusOK && request.ContentLength > 0 {
			// Two readers can store the same index at once.
			if _, exists := s.storedPaths.LoadOrStore(request.URL.Path, nil); exists && filepath.Ext(request.URL.Path) != ".idx" {
				t.Errorf("a request has overwritten %s", request.URL.Path)
			}
		}
		return nil
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && request.Method != http.MethodPut {
			t.Errorf("a request for %s has the method %s, expected GET or PUT", request.URL.Path, request.Method)
		} else if fault := s.fault.Load(); fault != nil && *fault != nil {
			(*fault)(writer, request, forward)
		} else {
			forward.ServeHTTP(writer, request)
		}
	}
}

// SetFault applies fault to each later request. nil ends it.
func (s *Server) SetFault(fault Fault) { s.fault.Store(&fault) }

// ResetConnection is the Fault of a server that is down.
func ResetConnection(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// TruncateFileReads is a Fault that ends the connection within each response that has a part of an archive file.
func TruncateFileReads(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
	if request.Method != http.MethodGet || filepath.Ext(request.URL.Path) != ".export" {
		forward.ServeHTTP(writer, request)
		return
	}
	recorder := httptest.NewRecorder()
	forward.ServeHTTP(recorder, request)
	recorder.Body.Truncate(recorder.Body.Len() / 2)
	maps.Copy(writer.Header(), recorder.Header())
	writer.WriteHeader(recorder.Code)
	_, _ = recorder.Body.WriteTo(writer) // The server closes the connection after fewer bytes than Content-Length.
}

// WriteCredentials replaces Settings.CredentialsFile by one with secretKey.
func (s *Server) WriteCredentials(t *testing.T, secretKey string) {
	t.Helper()
	text := fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", accessKeyID, secretKey)
	requireNoError(t, os.WriteFile(s.Settings.CredentialsFile+".new", text, 0o600))
	requireNoError(t, os.Rename(s.Settings.CredentialsFile+".new", s.Settings.CredentialsFile))
}

// ListKeys returns the keys that end in suffix, in ascending order.
func (s *Server) ListKeys(t *testing.T, suffix string) (keys []string) {
	t.Helper()
	for object := range s.client.ListObjectsIter(t.Context(), BucketName, minio.ListObjectsOptions{Recursive: true}) {
		if requireNoError(t, object.Err); strings.HasSuffix(object.Key, suffix) {
			keys = append(keys, object.Key)
		}
	}
	slices.Sort(keys)
	return keys
}

// DamageObject inverts one bit in the middle of the object, as its new version.
func (s *Server) DamageObject(t *testing.T, key string) {
	t.Helper()
	object, err := s.client.GetObject(t.Context(), BucketName, key, minio.GetObjectOptions{})
	requireNoError(t, err)
	defer object.Close()
	data, err := io.ReadAll(object)
	requireNoError(t, err)
	data[len(data)/2] ^= 1
	options := minio.PutObjectOptions{SendContentMd5: true}
	_, err = s.client.PutObject(t.Context(), BucketName, key, bytes.NewReader(data), int64(len(data)), options)
	requireNoError(t, err)
}

// DownloadBucket returns a new directory with each object, as an auditor's client would make it.
func (s *Server) DownloadBucket(t *testing.T) (directory string) {
	t.Helper()
	directory = t.TempDir()
	for _, key := range s.ListKeys(t, "") {
		requireNoError(t, s.client.FGetObject(t.Context(), BucketName, key, filepath.Join(directory, key), minio.GetObjectOptions{}))
	}
	return directory
}
