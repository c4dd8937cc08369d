package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/objectstore"
	"github.com/hillcrest-clearing/quorate/internal/testkit/s3server"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openFS(t *testing.T, settings objectstore.Settings) disk.ArchiveFS {
	t.Helper()
	bucket, err := objectstore.NewBucket(settings)
	requireNoError(t, err)
	return bucket.OpenFS()
}

func storeFile(fileSystem disk.FS, path string, content []byte) error {
	temporaryPath := filepath.Join(filepath.Dir(path), ".incomplete")
	file, err := fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(content, 100_000) {
		_, _ = file.Write(chunk)
	}
	return errors.Join(file.Close(), fileSystem.Rename(temporaryPath, path))
}

func readFile(fileSystem disk.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestBucket(t *testing.T) {
	t.Parallel()
	server := s3server.Start(t)
	t.Run("files of each size", func(t *testing.T) { checkFileSizes(t, server) })
	t.Run("listings", func(t *testing.T) { checkListings(t, server) })
	t.Run("failures are never absence", func(t *testing.T) { checkFailures(t, server) })
	t.Run("corrected signatures", func(t *testing.T) { checkCorrectedSignatures(t, server) })
	t.Run("denied reads", func(t *testing.T) { checkDeniedReads(t, server) })
	t.Run("stalls", func(t *testing.T) { checkStalls(t, server) })
}

func checkFileSizes(t *testing.T, server *s3server.Server) {
	t.Helper()
	fileSystem := openFS(t, server.Settings)
	for _, size := range []int{0, 1, 64 << 10, 64<<10 + 2<<20, 5 << 20} {
		path, expected := fmt.Sprint(server.Settings.GetRoot(), "/sizes/ä +@", size), generateContent(size)
		requireNoError(t, errors.Join(storeFile(fileSystem, path, expected), storeFile(fileSystem, path, expected)))
		actual, err := readFile(fileSystem, path)
		if requireNoError(t, err); !bytes.Equal(actual, expected) {
			t.Errorf("a file of %d bytes is read as %d other ones", size, len(actual))
		}
		info, err := fileSystem.Stat(path)
		if requireNoError(t, err); time.Since(info.ModTime()).Abs() > time.Hour {
			t.Errorf("the modification time of a new file is %s, expected that of its upload", info.ModTime())
		} else if info.Size() != int64(size) || info.IsDir() {
			t.Errorf("Stat returns %+v, expected a file of %d bytes", info, size)
		}
		file, err := fileSystem.Open(path)
		requireNoError(t, err)
		for _, offset := range []int{size + 1, size, size * 9 / 10, size / 2, 0} {
			actual, err := io.ReadAll(io.NewSectionReader(file, int64(offset), 1000))
			if requireNoError(t, err); !bytes.Equal(actual, expected[min(size, offset):min(size, offset+1000)]) {
				t.Errorf("the range at offset %d of a file of %d bytes differs", offset, size)
			}
		}
	}
}

func checkListings(t *testing.T, server *s3server.Server) {
	t.Helper()
	fileSystem, root := openFS(t, server.Settings), server.Settings.GetRoot()+"/listings"
	requireNoError(t, errors.Join(
		disk.CreateDirectory(fileSystem, root+"/empty"), storeFile(fileSystem, root+"/kept", nil), storeFile(fileSystem, root+"/old", nil),
		fileSystem.(disk.WriteOnceFS).SupersedeFile(root+"/old"),
	))
	for path, expected := range map[string][]string{root: {"empty", "kept"}, root + "/empty": nil} {
		names, err := fileSystem.List(path)
		if slices.Sort(names); err != nil || !slices.Equal(names, expected) {
			t.Errorf("%s has %q and the error %v, expected %q", path, names, err, expected)
		}
	}
	_, listError := fileSystem.List(root + "/emp")
	_, statError := fileSystem.Stat(root + "/emp")
	_, openError := fileSystem.Open(root + "/kep")
	for _, err := range []error{listError, statError, openError} {
		if !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the error for the start of a name is %v, expected fs.ErrNotExist", err)
		}
	}
}

func checkUnavailable(t *testing.T, errs ...error) {
	t.Helper()
	for index, err := range errs {
		if _, isPathError := errors.AsType[*fs.PathError](err); !isPathError || !errors.Is(err, disk.ErrUnavailable) ||
			errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || strings.Contains(err.Error(), "secret/") {
			t.Errorf("error %d is %v, expected only disk.ErrUnavailable, and no secret", index, err)
		}
	}
}

func checkFailures(t *testing.T, server *s3server.Server) {
	t.Helper()
	fileSystem, root := openFS(t, server.Settings), server.Settings.GetRoot()+"/failures"
	path := root + "/file.export"
	requireNoError(t, storeFile(fileSystem, path, generateContent(1000)))
	answerWith := func(status int) s3server.Fault {
		return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { writer.WriteHeader(status) }
	}
	for name, startFailure := range map[string]func(){
		"connection reset":    func() { server.SetFault(s3server.ResetConnection) },
		"status 503":          func() { server.SetFault(answerWith(http.StatusServiceUnavailable)) },
		"status 404 of proxy": func() { server.SetFault(answerWith(http.StatusNotFound)) },
		"empty status 200":    func() { server.SetFault(answerWith(http.StatusOK)) },
		"wrong secret":        func() { server.WriteCredentials(t, "secret/wrong") },
		"no credentials file": func() { requireNoError(t, os.Remove(server.Settings.CredentialsFile)) },
	} {
		t.Run(name, func(t *testing.T) {
			startFailure()
			_, listError := fileSystem.List(root)
			_, statError := fileSystem.Stat(path)
			_, readError := readFile(fileSystem, path)
			checkUnavailable(t, listError, statError, readError, storeFile(fileSystem, root+"/other", []byte{1}))
			t.Log(readError)
		})
		server.SetFault(nil)
		server.WriteCredentials(t, s3server.SecretKey)
		_, err := readFile(fileSystem, path)
		requireNoError(t, err)
	}
	server.SetFault(s3server.TruncateFileReads)
	_, truncationError := readFile(fileSystem, path)
	server.SetFault(nil)
	settings := server.Settings
	settings.URL = "s3://absent"
	_, listError := openFS(t, settings).List("absent")
	_, readError := readFile(openFS(t, settings), "absent/file")
	checkUnavailable(t, truncationError, listError, readError)
}

func checkDeniedReads(t *testing.T, server *s3server.Server) {
	t.Helper()
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Header.Get("Range") == "" {
			forward.ServeHTTP(writer, request)
			return
		}
		writer.WriteHeader(http.StatusForbidden)
		_, _ = io.WriteString(writer, "<Error><Code>AccessDenied</Code></Error>")
	})
	defer server.SetFault(nil)
	fileSystem, path := openFS(t, server.Settings), server.Settings.GetRoot()+"/denied/file"
	if _, err := readFile(fileSystem, path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the error for a missing key is %v, expected fs.ErrNotExist", err)
	}
	requireNoError(t, storeFile(fileSystem, path, []byte{1}))
	_, err := readFile(fileSystem, path)
	checkUnavailable(t, err)
}

func checkStalls(t *testing.T, server *s3server.Server) {
	t.Helper()
	fileSystem, root := openFS(t, server.Settings), server.Settings.GetRoot()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	fileSystem.SetSyncContext(ctx)
	stallRequest := func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body)
		cancel()
		<-request.Context().Done()
	}
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodPut {
			stallRequest(writer, request, forward)
		} else {
			forward.ServeHTTP(writer, request)
		}
	})
	uploadError := storeFile(fileSystem, root+"/stalled", []byte{1})
	server.SetFault(stallRequest)
	_, listError := fileSystem.List(root)
	checkUnavailable(t, uploadError, listError)
	if !strings.Contains(fmt.Sprint(uploadError), "canceled") {
		t.Errorf("the upload ends with %v, expected the end of its context", uploadError)
	}
	for server.SetFault(nil); listError != nil; time.Sleep(100 * time.Millisecond) {
		_, listError = fileSystem.List(root)
	}
}

func TestSettingsAreExplicitAndErrorsQuoteNoSecret(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "hunter2")
	writeCredentials := func(text string, mode fs.FileMode) string {
		path := filepath.Join(t.TempDir(), "credentials")
		requireNoError(t, errors.Join(os.WriteFile(path, []byte(text), mode), os.Chmod(path, mode)))
		return path
	}
	const keys, url, endpoint = "aws_access_key_id=id\r\naws_secret_access_key = hunter2\r\n", "s3://bucket/prefix/", "https://127.0.0.1:1/"
	valid := writeCredentials("\ufeff# A comment\r\n[default]\r\n"+keys, 0o600)
	for _, test := range []struct{ url, endpoint, credentialsFile, expected string }{
		{url, endpoint, valid, "<nil>"},
		{"s3://bucket", "http://127.0.0.1", writeCredentials(keys, 0o400), "<nil>"},
		{"s3://id:hunter2@bucket", endpoint, valid, "archive_url is invalid"},
		{"s3://bucket/../other", endpoint, valid, "archive_url is invalid"},
		{"s3://bucket?key=hunter2", endpoint, valid, "archive_url is invalid"},
		{"bucket/prefix", endpoint, valid, "archive_url is invalid"},
		{url, "", valid, "archive_endpoint is missing"},
		{url, "https://id:hunter2@127.0.0.1", valid, "archive_endpoint is missing or invalid"},
		{url, endpoint + "bucket", valid, "archive_endpoint is missing or invalid"},
		{url, endpoint, "", "archive_credentials_file is not set"},
		{url, endpoint, valid + "-absent", "no such file"},
		{url, endpoint, writeCredentials(keys, 0o644), "chmod 600"},
		{url, endpoint, writeCredentials("hunter2\n", 0o600), "expected the lines"},
		{url, endpoint, writeCredentials("[other]\n"+keys, 0o600), "expected the lines"},
		{url, endpoint, writeCredentials("credential_process = true\n", 0o600), "expected the lines"},
	} {
		_, err := objectstore.NewBucket(objectstore.Settings{URL: test.url, Endpoint: test.endpoint, CredentialsFile: test.credentialsFile})
		if message := fmt.Sprint(err); !strings.Contains(message, test.expected) || strings.Contains(message, "hunter2") {
			t.Errorf("the error for %+v is %s", test, message)
		}
	}
}
