package evidence

import "github.com/go-json-experiment/json/jsontext"

// ParseRosterFileStrictly is ParseRosterFile under the rules for a JSON document of evidence, which all verifiers share.
// It also refuses a missing, null or empty member that ParseRosterFile takes for a zero value, and a byte order mark.
func ParseRosterFileStrictly(data []byte) (*RosterFile, error) {
	file, err := ParseRosterFile(data)
	if err != nil {
		return nil, err
	}
	encoded, err := file.Encode()
	if err != nil {
		return nil, err
	}
	return file, requireSameJSON("", jsontext.Value(data), jsontext.Value(encoded))
}
