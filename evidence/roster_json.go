package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/internal/jsonlimit"
)

const rosterFormat = "quorate-roster"

type rosterFileJSON struct {
	Format        string `json:"format"`
	FormatVersion int    `json:"format_version"`
	RosterJSON
	// Predecessors starts with epoch 1.
	Predecessors []RosterJSON `json:"predecessors,omitempty"`
}

// RosterJSON is the JSON form of one epoch of a RosterFile.
type RosterJSON struct {
	ClusterID       Digest         `json:"cluster_id"`
	Epoch           uint64         `json:"epoch"`
	PreviousDigest  Digest         `json:"previous_digest"`
	Start           Time           `json:"start,omitzero"`
	Protocol        uint32         `json:"protocol,omitzero"`
	IsSelfSuccessor bool           `json:"self_successor,omitzero"`
	SequenceFloor   uint64         `json:"sequence_floor,omitzero"`
	Losses          []lossJSON     `json:"losses,omitempty"`
	Limits          limitsJSON     `json:"limits"`
	Members         []memberJSON   `json:"members"`
	Approvals       []approvalJSON `json:"approvals,omitempty"`
	PreviousClosing *closingJSON   `json:"previous_closing,omitzero"`
}

type limitsJSON struct {
	MaxStampWidth        int64 `json:"max_stamp_width_ns"`
	MaxReadingWidth      int64 `json:"max_reading_width_ns"`
	BlockLifetime        int64 `json:"block_lifetime_ns"`
	WindowBytes          int64 `json:"window_bytes"`
	SenderBytesPerSecond int64 `json:"sender_bytes_per_second"`
	StampWindow          int64 `json:"stamp_window_ns,omitzero"`
}

type memberJSON struct {
	Name        string     `json:"name"`
	LegalName   string     `json:"legal_name"`
	IdentityKey PublicKey  `json:"identity_key"`
	NodeKey     PublicKey  `json:"node_key"`
	Address     string     `json:"address,omitempty"`
	Signature   *Signature `json:"signature,omitzero"`
}

type approvalJSON struct {
	Member    string    `json:"member"`
	Signature Signature `json:"signature"`
}

// ParseRosterFile checks the structure of data, a JSON document with an optional UTF-8 byte order mark,
// and its closings. It does not check the identity keys' signatures: call Verify before relying on the roster.
func ParseRosterFile(data []byte) (*RosterFile, error) {
	return parseRosterFile(data, func(*RosterFile) error { return nil })
}

// ParseGroupFile is ParseRosterFile and Verify for a file of f's group that anyone may have written. It stops at the first
// epoch that the group has not signed, since the keys of later ones would take far more memory than their text.
func (f *RosterFile) ParseGroupFile(data []byte) (*RosterFile, error) {
	return parseRosterFile(data, func(file *RosterFile) error { return cmp.Or(f.requireSameGroup(file), file.VerifyLastEpoch()) })
}

// parseRosterFile calls checkEpoch with each epoch before it decodes the next.
func parseRosterFile(data []byte, checkEpoch func(*RosterFile) error) (*RosterFile, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if err := checkRosterFormat(data); err != nil {
		return nil, err
	}
	var document rosterFileJSON
	if err := unmarshalRoster(data, &document); err != nil {
		return nil, describeRosterError(data, err)
	}
	const retainedTableEpochCount = 2
	var predecessor *RosterFile
	for index := range document.Predecessors {
		var err error
		if predecessor, err = decodeRoster(predecessor, &document.Predecessors[index], true); err == nil {
			err = checkEpoch(predecessor)
		}
		if err != nil {
			return nil, fmt.Errorf("/predecessors/%d: %w", index, err)
		}
		// Anyone can write many epochs with new keys, whose tables are far larger than their text. A later use builds them again.
		if closed := predecessor.FindEpoch(predecessor.Roster.Epoch - retainedTableEpochCount); closed != nil {
			closed.Roster.nodeKeys = newKeyTables(closed.Roster.Members)
		}
	}
	file, err := decodeRoster(predecessor, &document.RosterJSON, true)
	if err == nil && document.FormatVersion != file.getVersion() {
		return nil, fmt.Errorf("%w: format_version is %d, expected %d with these terms",
			ErrUnknownFormatVersion, document.FormatVersion, file.getVersion())
	} else if err == nil {
		err = checkEpoch(file)
	}
	return file, err
}

// ParseCopy is ParseRosterFile for a copy of f with other signatures. If data has f's terms, the result shares
// f's roster, addresses and predecessors, which saves the validation of every key.
func (f *RosterFile) ParseCopy(data []byte) (*RosterFile, error) {
	var document rosterFileJSON
	if checkRosterFormat(data) != nil || unmarshalRoster(data, &document) != nil ||
		!reflect.DeepEqual(decodeTerms(&document.RosterJSON), f.Roster.RosterTerms) {
		return ParseRosterFile(data)
	}
	copied := &RosterFile{
		Roster: f.Roster, Addresses: f.Addresses, Predecessor: f.Predecessor,
		Signatures: make([]*Signature, len(f.Signatures)), Approvals: make([]*Signature, len(f.Approvals)),
	}
	return copied, copied.decodeSignatures(&document.RosterJSON)
}

// ParseSuccessor reads the result of EncodeLastEpoch for the epoch after that of f, and verifies its signatures.
// It shortens ports to five digits, because anyone could inflate the encoding with leading zeros.
func (f *RosterFile) ParseSuccessor(data []byte) (*RosterFile, error) {
	var form RosterJSON
	if err := unmarshalRoster(data, &form); err != nil {
		return nil, describeRosterError(data, err)
	}
	successor, err := decodeRoster(f, &form, true)
	if err != nil {
		return nil, err
	}
	for index, address := range successor.Addresses {
		const maxPortLength = len("65535")
		portStart := strings.LastIndexByte(address, ':') + 1
		successor.Addresses[index] = address[:portStart] + address[max(portStart, len(address)-maxPortLength):]
	}
	return successor, successor.VerifyLastEpoch()
}

// unmarshalRoster decodes data, which anyone may have written, in memory that is a small multiple of its size.
func unmarshalRoster(data []byte, destination any) error {
	// maxTokenSize admits the longest legal name or address with every byte escaped.
	const maxTokenSize = 4096
	if err := jsonlimit.CheckTokenSizes(data, maxTokenSize); err != nil {
		return err
	}
	// The shortest element of any list is a head, of at least 118 bytes.
	// MaxMemberCount further elements leave small mistakes to the checks that name them.
	const minElementSize = 118
	maxElementCount := len(data)/minElementSize + MaxMemberCount
	return json.Unmarshal(data, destination, json.RejectUnknownMembers(true), json.WithUnmarshalers(json.JoinUnmarshalers(
		jsonlimit.NewElementLimit(maxElementCount), jsonlimit.RejectMisplacedContainers,
	)))
}

// decodeRoster returns the epoch after predecessor, which is nil before epoch 1. It requires either all addresses or none.
func decodeRoster(predecessor *RosterFile, form *RosterJSON, hasAddresses bool) (file *RosterFile, err error) {
	terms := decodeTerms(form)
	var addresses []string
	for _, member := range form.Members {
		if addresses = append(addresses, member.Address); !hasAddresses && member.Address != "" {
			return nil, fmt.Errorf("member %.64q has an address, expected none in evidence", member.Name)
		}
	}
	if hasAddresses {
		file, err = predecessor.NewSuccessor(terms, addresses)
	} else {
		file, err = newUnsignedFile(predecessor, terms)
	}
	if err != nil {
		return nil, err
	}
	return file, file.decodeSignatures(form)
}

func decodeTerms(form *RosterJSON) RosterTerms {
	terms := RosterTerms{
		ClusterID: form.ClusterID, Epoch: form.Epoch, PreviousDigest: form.PreviousDigest, Start: form.Start,
		Protocol:        uint64(form.Protocol),
		IsSelfSuccessor: form.IsSelfSuccessor, Recovery: Recovery{SequenceFloor: form.SequenceFloor, Losses: decodeLosses(form.Losses)},
		Limits: Limits{
			MaxStampWidth:        time.Duration(form.Limits.MaxStampWidth),
			MaxReadingWidth:      time.Duration(form.Limits.MaxReadingWidth),
			BlockLifetime:        time.Duration(form.Limits.BlockLifetime),
			WindowBytes:          form.Limits.WindowBytes,
			SenderBytesPerSecond: form.Limits.SenderBytesPerSecond,
			StampWindow:          time.Duration(form.Limits.StampWindow),
		},
	}
	for _, member := range form.Members {
		terms.Members = append(terms.Members, Member{
			Name: member.Name, LegalName: member.LegalName, IdentityKey: member.IdentityKey, NodeKey: member.NodeKey,
		})
	}
	return terms
}

func (f *RosterFile) decodeSignatures(form *RosterJSON) (err error) {
	for index, member := range form.Members {
		if f.Signatures[index] = member.Signature; member.Signature != nil && !f.NeedsSignature(index) {
			return fmt.Errorf("member %q has a signature, expected none because its entry is unchanged", member.Name)
		}
	}
	if f.Predecessor == nil {
		if form.Approvals != nil || form.PreviousClosing != nil {
			return errors.New("approvals or previous_closing is present, expected neither in epoch 1")
		}
		return nil
	}
	if f.Roster.IsSelfSuccessor && form.Approvals != nil {
		return errors.New("approvals is present, expected none in a self-successor")
	}
	previous, lastIndex := f.Predecessor.Roster, -1
	for _, approval := range form.Approvals {
		index, found := previous.FindMember(approval.Member)
		if !found || index <= lastIndex {
			return fmt.Errorf("approvals has %.64q, expected members of epoch %d in their order", approval.Member, previous.Epoch)
		}
		f.Approvals[index], lastIndex = &approval.Signature, index
	}
	if form.PreviousClosing != nil {
		f.PreviousClosing, err = previous.decodeClosing(form.PreviousClosing, f.Roster.digest)
	}
	return err
}

// checkRosterFormat reads only the format members, because a later version may define any others.
func checkRosterFormat(data []byte) error {
	var header struct {
		Format        string `json:"format"`
		FormatVersion int    `json:"format_version"`
	}
	// unmarshalRoster finds duplicate names. Here that would take memory for each name of a skipped value.
	if err := json.Unmarshal(data, &header, jsontext.AllowDuplicateNames(true)); err != nil {
		return describeRosterError(data, err)
	}
	if header.Format != rosterFormat {
		return fmt.Errorf("format is %.100q, expected %q: this is not a roster file", header.Format, rosterFormat)
	}
	if header.FormatVersion < 1 || header.FormatVersion > MaxRosterVersion {
		return fmt.Errorf("%w: format_version is %d, expected 1 to %d", ErrUnknownFormatVersion, header.FormatVersion, MaxRosterVersion)
	}
	return nil
}

// describeRosterError restates a JSON error with its line in data and without Go type names.
func describeRosterError(data []byte, err error) error {
	computeLine := func(offset int64) int { return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n")) }
	if syntactic, found := errors.AsType[*jsontext.SyntacticError](err); found {
		return fmt.Errorf("line %d: invalid JSON: %w", computeLine(syntactic.ByteOffset), syntactic.Err)
	}
	if semantic, found := errors.AsType[*json.SemanticError](err); found {
		cause := semantic.Err
		if cause == nil {
			cause = fmt.Errorf("unexpected JSON %s", semantic.JSONKind)
		}
		return fmt.Errorf("line %d: %q: %w", computeLine(semantic.ByteOffset), semantic.JSONPointer, cause)
	}
	return err
}

// Encode returns the indented JSON document that ParseRosterFile reads.
func (f *RosterFile) Encode() ([]byte, error) {
	document := rosterFileJSON{Format: rosterFormat, FormatVersion: f.getVersion(), RosterJSON: f.encodeRoster()}
	for _, earlier := range f.Predecessor.ListEpochs() {
		document.Predecessors = append(document.Predecessors, earlier.encodeRoster())
	}
	data, err := json.Marshal(document, jsontext.WithIndent("  "))
	return append(data, '\n'), err
}

// EncodeLastEpoch returns the JSON form of f without its predecessors.
func (f *RosterFile) EncodeLastEpoch() []byte {
	data, err := json.Marshal(f.encodeRoster())
	if err != nil {
		panic("evidence: a validated roster has no JSON form: " + err.Error())
	}
	return data
}

func (f *RosterFile) encodeRoster() RosterJSON {
	limits := f.Roster.Limits
	form := RosterJSON{
		ClusterID: f.Roster.ClusterID, Epoch: f.Roster.Epoch, PreviousDigest: f.Roster.PreviousDigest, Start: f.Roster.Start,
		IsSelfSuccessor: f.Roster.IsSelfSuccessor, SequenceFloor: f.Roster.SequenceFloor, Losses: encodeLosses(f.Roster.Losses),
		Protocol: uint32(f.Roster.Protocol),
		Limits: limitsJSON{
			MaxStampWidth: int64(limits.MaxStampWidth), MaxReadingWidth: int64(limits.MaxReadingWidth),
			BlockLifetime: int64(limits.BlockLifetime), WindowBytes: limits.WindowBytes, SenderBytesPerSecond: limits.SenderBytesPerSecond,
			StampWindow: int64(limits.StampWindow),
		},
	}
	for index, member := range f.Roster.Members {
		form.Members = append(form.Members, memberJSON{
			Name: member.Name, LegalName: member.LegalName, IdentityKey: member.IdentityKey, NodeKey: member.NodeKey,
			Address: f.Addresses[index], Signature: f.Signatures[index],
		})
	}
	for index, approval := range f.Approvals {
		if approval != nil {
			form.Approvals = append(form.Approvals, approvalJSON{Member: f.Predecessor.Roster.Members[index].Name, Signature: *approval})
		}
	}
	if f.PreviousClosing != nil {
		form.PreviousClosing = f.Predecessor.Roster.encodeClosing(f.PreviousClosing)
	}
	return form
}
