// Package ceremony implements the set-up of a group between firms. Each firm generates its own
// keys, and the firms exchange only member files and copies of the roster, which are public.
package ceremony

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// MemberFileName is the name of the member file that Keys.Write creates.
const MemberFileName = "member.json"

const memberFormat = "quorate-member"

// memberHeader has the members that every format version of a member file keeps.
type memberHeader struct {
	Format        string `json:"format"`
	FormatVersion int    `json:"format_version"`
}

// Member is the content of a member file: what one firm asks to have in the roster.
type Member struct {
	memberHeader
	Name        string             `json:"name"`
	LegalName   string             `json:"legal_name"`
	IdentityKey evidence.PublicKey `json:"identity_key"`
	NodeKey     evidence.PublicKey `json:"node_key"`
	Address     string             `json:"address"`
	// KeepsAddress is true if the member stays at its address in the current roster, which Address may precede.
	KeepsAddress bool `json:"keeps_address,omitzero"`
}

func (m Member) getSignedFields() evidence.Member {
	return evidence.Member{Name: m.Name, LegalName: m.LegalName, IdentityKey: m.IdentityKey, NodeKey: m.NodeKey}
}

// CheckIdentityKey requires that identityKey is that of m.
func (m Member) CheckIdentityKey(identityKey evidence.PrivateKey) error {
	if publicKey := identityKey.GetPublicKey(); publicKey != m.IdentityKey {
		return fmt.Errorf("the key file has the public key %x, expected the identity_key %x of member %q", publicKey[:],
			m.IdentityKey[:], m.Name)
	}
	return nil
}

// validateFields applies the roster's rules to m alone.
func (m Member) validateFields() error {
	_, err := CreateRoster([]Member{m}, evidence.ComputeDefaultLimits(1))
	return err
}

// Keys are one firm's private keys with its member file.
type Keys struct {
	Member Member
	// IdentityKey is nil if the firm keeps it outside quorate.
	IdentityKey, NodeKey evidence.PrivateKey
}

// GenerateKeys returns random keys for a member. It fails only on an invalid argument.
func GenerateKeys(name, legalName, address string) (Keys, error) {
	keys := Keys{IdentityKey: keyfile.GenerateKey(), NodeKey: keyfile.GenerateKey()}
	keys.Member = Member{
		memberHeader: memberHeader{Format: memberFormat, FormatVersion: evidence.FormatVersion},

		Name: name, LegalName: legalName, Address: address,
		IdentityKey: keys.IdentityKey.GetPublicKey(), NodeKey: keys.NodeKey.GetPublicKey(),
	}
	return keys, keys.Member.validateFields()
}

// UseExternalIdentity replaces the identity key by one of which only publicKey is known.
func (k *Keys) UseExternalIdentity(publicKey evidence.PublicKey) error {
	k.IdentityKey, k.Member.IdentityKey = nil, publicKey
	return k.Member.validateFields()
}

// Write creates the key files and the member file in directory. It writes nothing if one of them exists.
func (k Keys) Write(directory string) error {
	identityPath := filepath.Join(directory, keyfile.IdentityKeyName)
	nodePath := filepath.Join(directory, keyfile.NodeKeyName)
	memberPath := filepath.Join(directory, MemberFileName)
	if err := CheckUnused(identityPath, nodePath, memberPath); err != nil {
		return err
	}
	text, err := json.Marshal(k.Member, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	if err := textfile.CreateDirectory(directory, textfile.PrivateDirectoryMode); err != nil {
		return err
	}
	if k.IdentityKey != nil {
		err = keyfile.CreateKey(identityPath, k.IdentityKey)
	}
	return errors.Join(
		err,
		keyfile.CreateKey(nodePath, k.NodeKey),
		textfile.Create(memberPath, append(text, '\n'), textfile.PublicMode),
	)
}

// CheckUnused fails if one of paths, which are in the directory given as --dir, exists.
func CheckUnused(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists, and keys are never overwritten: set --dir to a new directory", path)
		}
	}
	return nil
}

// ReadMember reads and validates the member file at path.
func ReadMember(path string) (Member, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return Member{}, err
	}
	member, err := parseMember(text)
	if err != nil {
		return Member{}, fmt.Errorf("%s is not a valid member file from `quorate keygen`: %w", path, err)
	}
	return member, nil
}

func parseMember(text []byte) (member Member, err error) {
	var header memberHeader
	switch err := json.Unmarshal(text, &header); {
	case err != nil:
		return member, err
	case header.Format != memberFormat:
		return member, fmt.Errorf("format is %q, expected %q", header.Format, memberFormat)
	case header.FormatVersion != evidence.FormatVersion:
		return member, fmt.Errorf("%w: format_version is %d, expected %d",
			evidence.ErrUnknownFormatVersion, header.FormatVersion, evidence.FormatVersion)
	}
	if err := json.Unmarshal(text, &member, json.RejectUnknownMembers(true)); err != nil {
		return member, err
	}
	return member, member.validateFields()
}
