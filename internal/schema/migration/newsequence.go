package migration

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
)

// usedSequencesQuery returns the OID of each sequence that has issued a value, and that the transaction can have created.
const usedSequencesQuery = `SELECT ARRAY(SELECT seqrelid FROM pg_catalog.pg_sequence WHERE CASE
	WHEN pg_catalog.age(xmin) OPERATOR(pg_catalog.<=) 0 AND pg_catalog.has_sequence_privilege(seqrelid, 'SELECT, USAGE')
	THEN pg_catalog.pg_sequence_last_value(seqrelid) IS NOT NULL END)`

// checkNewSequences follows an ADD COLUMN. If a sequence has issued values before the shards
// have their classes of it, the synchronization refuses that now, because the next statement could drop or restart the sequence.
func (m *Migration) checkNewSequences(ctx context.Context, client Client) error {
	if _, err := m.readProgress(client); err != nil || len(m.shards) == 1 {
		return err
	}
	hasUsedSequence := make([]bool, len(m.shards))
	err := client.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		var oids []uint32
		err := conn.QueryRow(ctx, usedSequencesQuery).Scan(&oids)
		hasUsedSequence[shardIndex] = slices.ContainsFunc(oids, func(oid uint32) bool { return m.getState().shards[shardIndex].byOID[oid] == nil })
		return err
	})
	if err != nil || !slices.Contains(hasUsedSequence, true) {
		return err
	}
	return m.SynchronizeSchema(ctx, client)
}
