package change

import (
	"encoding/json"
	"slices"
)

// TextMessagePrefix is the prefix of the logical decoding messages that contain a TextMessage.
const TextMessagePrefix = "pgrekey_text"

// TextMessage has the exact text of one row's columns that have UsesTextFormat. pgoutput has one format for all columns, and
// none that is exact for xml. So the table's last BEFORE trigger writes this message to the log, just ahead of the row's change.
type TextMessage struct {
	RelationID uint32 `json:"relation"`
	// OldTexts has only columns of the row's identity.
	OldTexts []ColumnText `json:"old"`
	NewTexts []ColumnText `json:"new"`
}

// ColumnText describes the text of one value: Prefix, then the last SuffixLength bytes of the value as pgoutput sends it.
type ColumnText struct {
	// ColumnIndex is the index in Table.Columns.
	ColumnIndex  uint   `json:"column"`
	Prefix       string `json:"prefix"`
	SuffixLength uint   `json:"suffix"`
}

// ParseTextMessage returns an empty message for malformed content, which any client can write to the log.
func ParseTextMessage(content []byte) (message TextMessage) {
	if json.Unmarshal(content, &message) != nil {
		return TextMessage{}
	}
	return message
}

// ReplaceWithTexts gives the non-null elements of values the texts that describe them.
func ReplaceWithTexts(values []Value, texts []ColumnText) {
	for _, text := range texts {
		if text.ColumnIndex >= uint(len(values)) {
			continue
		}
		if value := &values[text.ColumnIndex]; value.Data != nil && text.SuffixLength <= uint(len(value.Data)) {
			suffix := value.Data[uint(len(value.Data))-text.SuffixLength:]
			value.Data, value.IsText = append(slices.Grow([]byte(text.Prefix), len(suffix)), suffix...), true
		}
	}
}
