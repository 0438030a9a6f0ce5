package input

import "bytes"

// LoadedBytes estimates the memory that Load takes for a file.
func LoadedBytes(data []byte) int64 {
	const nodeBytes = 250
	if len(data) > MaxFileBytes { // It is refused unread.
		return 0
	}
	return countValues(data) * nodeBytes
}

// DecodedBytes estimates the memory that DecodeJSON takes for lists of small structs.
func DecodedBytes(data []byte) int64 {
	const valueBytes = 60
	return countValues(data) * valueBytes
}

// countValues goes by the marks that part the values of YAML or JSON, without parsing it.
func countValues(data []byte) (values int64) {
	for _, mark := range []string{": ", `":`, ",", "[", "{", "- ", "\n"} {
		values += int64(bytes.Count(data, []byte(mark)))
	}
	return values
}
