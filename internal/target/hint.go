package target

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgtype"
)

// extensionBlockCount is the most blocks by which PostgreSQL extends a table at once. It fills them in any order.
const extensionBlockCount = 64

// setHintBits reads the rows that the loader has just committed to the end of a table.
// hintedBlocks has, by table index, the last block that an earlier call read.
//
// The first read of a row marks it as committed. Now that is free, since its page is still in
// memory and dirty. Later it would write every page a second time, and with data
// checksums also to the WAL of three replicas.
func (a *Applier) setHintBits(ctx context.Context, tableIndex int, hintedBlocks map[int]uint32) error {
	a.loadMutex.Lock()
	defer a.loadMutex.Unlock()
	name, conn := a.Schema.Tables[tableIndex].QuotedName, a.loadSession.conn
	lastBlock, isKnown := hintedBlocks[tableIndex]
	if !isKnown {
		err := conn.QueryRow(ctx, "SELECT pg_relation_size($1::text::regclass) / current_setting('block_size')::bigint", name).Scan(&lastBlock)
		if err != nil {
			return err
		}
	}
	var last pgtype.TID
	first := pgtype.TID{BlockNumber: max(lastBlock, extensionBlockCount) - extensionBlockCount, Valid: true}
	err := conn.QueryRow(ctx, fmt.Sprintf("SELECT coalesce(max(ctid), $1) FROM ONLY %s WHERE ctid >= $1 AND ctid < '(4294967295,0)'", name), first).Scan(&last)
	hintedBlocks[tableIndex] = last.BlockNumber
	return err
}
