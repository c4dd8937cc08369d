package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"gopkg.in/ini.v1"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// Scheme starts each Settings.URL.
const Scheme = "s3://"

// Settings are all that a Bucket uses. Nothing comes from the environment or from a metadata service.
type Settings struct {
	// URL is s3://BUCKET/PREFIX, and Endpoint is https://HOST[:PORT] or the same with http.
	URL, Endpoint string
	// Region is empty if the endpoint's name or the server supplies it.
	Region          string
	CredentialsFile string
}

// GetRoot returns BUCKET/PREFIX, the path of URL in an FS.
func (s *Settings) GetRoot() string { return strings.TrimRight(strings.TrimPrefix(s.URL, Scheme), "/") }

// parseLocation quotes no value in an error, since a URL can have a secret.
func (s *Settings) parseLocation() (bucketName string, endpoint *url.URL, _ error) {
	bucketName, _, _ = strings.Cut(s.GetRoot(), "/")
	if !strings.HasPrefix(s.URL, Scheme) || !fs.ValidPath(s.GetRoot()) || strings.ContainsAny(s.URL, "?#") ||
		s3utils.CheckValidBucketNameStrict(bucketName) != nil {
		return "", nil, errors.New("archive_url is invalid, expected s3://BUCKET/PREFIX with a bucket name of 3 to 63 " +
			`lowercase letters, digits, dots or hyphens, and no query and no empty, "." or ".." element`)
	}
	endpoint, err := url.Parse(s.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Hostname() == "" ||
		!strings.EqualFold(strings.TrimSuffix(s.Endpoint, "/"), endpoint.Scheme+"://"+endpoint.Host) {
		return "", nil, errors.New("archive_endpoint is missing or invalid, expected https://HOST[:PORT] or http://HOST[:PORT]")
	}
	return bucketName, endpoint, nil
}

// credentialsFile is a credentials.Provider that reads the file at this path for each request, so a rotation needs no restart.
// The library's own reader of that format consults the environment, and runs a credential_process.
type credentialsFile string

func (credentialsFile) IsExpired() bool { return true }

func (path credentialsFile) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return path.Retrieve()
}

func (path credentialsFile) Retrieve() (value credentials.Value, _ error) {
	const expected = "expected the lines aws_access_key_id = ID and aws_secret_access_key = SECRET, in the section [default] or in none"
	if path == "" {
		return value, errors.New("archive_credentials_file is not set, expected a file with the keys for archive_url")
	}
	text, err := textfile.Read(string(path))
	if err == nil {
		err = keyfile.CheckPrivate(string(path))
	}
	if err != nil {
		return value, fmt.Errorf("archive_credentials_file: %w", err)
	}
	// The parser's error would quote a line.
	if parsed, err := ini.LoadSources(ini.LoadOptions{Insensitive: true, SpaceBeforeInlineComment: true}, text); err == nil {
		keys := parsed.Section("default").KeysHash()
		value = credentials.Value{
			AccessKeyID: keys["aws_access_key_id"], SecretAccessKey: keys["aws_secret_access_key"],
			SessionToken: keys["aws_session_token"], SignerType: credentials.SignatureV4,
		}
	}
	if value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return credentials.Value{}, fmt.Errorf("archive_credentials_file %s is invalid, %s", path, expected)
	}
	return value, nil
}
