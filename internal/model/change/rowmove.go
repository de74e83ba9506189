package change

// RowMoveMessagePrefix marks the two messages around the statement of a row move. The content of each is a RowMoveRanges.
const RowMoveMessagePrefix = "pgrekey_row_move"

// RowMoveRanges has the digit 1 for each range that the shard owned when the statement of a row move began. It is empty outside one.
type RowMoveRanges string

// IsDeparting reports whether the statement deletes its row at location again. The row's owner logs it instead.
func (r RowMoveRanges) IsDeparting(location Location) bool {
	return location.Range < len(r) && (location.IsMisplaced || r[location.Range] != '1')
}
