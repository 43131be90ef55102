package datadir

import (
	"encoding/json"
	"unicode/utf8"
)

// RawString is a string whose bytes survive JSON. It is encoded as a string if it is valid UTF-8, and else as {"base64": "..."}.
type RawString string

type encodedBytes struct {
	Bytes []byte `json:"base64"`
}

// MarshalJSON implements json.Marshaler.
func (s RawString) MarshalJSON() ([]byte, error) {
	if utf8.ValidString(string(s)) {
		return json.Marshal(string(s))
	}
	return json.Marshal(encodedBytes{[]byte(s)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *RawString) UnmarshalJSON(content []byte) error {
	var encoded encodedBytes
	if json.Unmarshal(content, &encoded) != nil {
		return json.Unmarshal(content, (*string)(s))
	}
	*s = RawString(encoded.Bytes)
	return nil
}
