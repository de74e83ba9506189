package change

import "encoding/binary"

// DecodeIdentity is the inverse of Table.AppendIdentity. Only the identity's values are present, and they point into identity.
func (s *Schema) DecodeIdentity(identity []byte) (*Table, []Value, error) {
	tableIndex, byteCount := binary.Varint(identity)
	if byteCount <= 0 || tableIndex < 0 || tableIndex >= int64(len(s.Tables)) {
		return nil, nil, ErrMalformed
	}
	table, identity := s.Tables[tableIndex], identity[byteCount:]
	values := make([]Value, len(table.Columns))
	for _, columnIndex := range table.Identity {
		tag, byteCount := binary.Uvarint(identity)
		identity = identity[max(byteCount, 0):]
		if tag == tagAbsent || tag >= tagData && tag-tagData > uint64(len(identity)) {
			return nil, nil, ErrMalformed
		}
		values[columnIndex].IsPresent = true
		if tag >= tagData {
			values[columnIndex].Data, identity = identity[:tag-tagData], identity[tag-tagData:]
		}
	}
	table.SetSelectedFormats(values)
	return table, values, nil
}

// FormatIdentitySelectList is FormatSelectList for the columns of Identity.
func (t *Table) FormatIdentitySelectList() string {
	identityColumns := &Table{}
	for _, columnIndex := range t.Identity {
		identityColumns.Columns = append(identityColumns.Columns, t.Columns[columnIndex])
	}
	return identityColumns.FormatSelectList()
}
