package datadir

import (
	"encoding/json"
	"hash/crc32"
)

// checkedContent is a JSON value with its CRC-32.
type checkedContent struct {
	Checksum uint32          `json:"checksum"`
	Value    json.RawMessage `json:"value"`
}

// WriteChecked is WriteJSON for a value that can be lost, but must not be read with damage.
func WriteChecked(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		encoded, err = json.Marshal(checkedContent{crc32.ChecksumIEEE(encoded), encoded})
	}
	if err != nil {
		return err
	}
	return WriteFile(path, encoded)
}

// ReadChecked returns the zero value if the file of WriteChecked is missing or damaged.
func ReadChecked[T any](path string) (zero T) {
	var value T
	if content := ReadHint[checkedContent](path); crc32.ChecksumIEEE(content.Value) != content.Checksum || json.Unmarshal(content.Value, &value) != nil {
		return zero
	}
	return value
}
