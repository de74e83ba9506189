package applier

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A foreign key without the new key lets a follower row refer to an owned row that has taken the key of its parent.
// The owner has changed that follower row already, and triggers and cascades must not find it. The writer that takes
// the key parks the present ones (fence/formerreferrer.sql). The applier parks those that arrive later, and keeps all parked.
//
// Such a writer parks the parent, and then shares an advisory lock until it commits. The applier never waits for that lock.
// With it, no such writer is open, and new ones wait for the applier's rows. Without it, every changed row passes
// through its parked table, and returns only with a row lock on each of its parents.

const tryLockReferrersSQL = "SELECT pg_try_advisory_xact_lock(1380339267, -8)"

// errOpenKeyReuse makes commitDeliveries repeat the transaction with isParking.
var errOpenKeyReuse = errors.New("an open transaction has taken a referenced key from a follower row")

// referrerQuery returns, for each foreign key to the table $1, the index of each table in $2 that has it,
// its OID, the condition that a referring row has no parent, and its join condition.
// A parked table has no generated column.
const referrerQuery = `SELECT ordinal - 1, key_oid, 'num_nulls(' || string_agg(format('referring.%I', child_column), ', ') || ') > 0',
	string_agg(comparison ||
		CASE WHEN child.attcollation NOT IN (0, parent.attcollation) AND parent.attcollation <> 0
		THEN ' COLLATE ' || parent.attcollation::regcollation ELSE '' END, ' AND ')
	FROM pgrekey.list_referring_columns($1::text::regclass) JOIN pg_constraint ON pg_constraint.oid = key_oid
		JOIN pg_attribute AS child ON (child.attrelid, child.attname) = (conrelid, child_column)
		JOIN pg_attribute AS parent ON (parent.attrelid, parent.attname) = (confrelid, parent_column),
		unnest($2::text[]::regclass[]) WITH ORDINALITY AS tables (leaf, ordinal)
	WHERE conrelid = leaf OR conrelid IN (SELECT relid FROM pg_partition_ancestors(leaf))
	GROUP BY key_oid, ordinal HAVING bool_and(child.attgenerated = '' AND parent.attgenerated = '')`

// assumedReferences describes the foreign keys between the tables of a schema that lack the new key.
type assumedReferences struct {
	// indexes has, by table index, the unique indexes that they refer to.
	indexes map[int][]catalog.UniqueIndex
	// isInvolved has the indexes of the tables on both sides.
	isInvolved map[int]bool
}

func describeAssumedReferences(schema *change.Schema) *assumedReferences {
	references := &assumedReferences{indexes: map[int][]catalog.UniqueIndex{}, isInvolved: map[int]bool{}}
	for _, parent := range schema.Tables {
		for _, index := range parent.UniqueIndexes {
			if index.CoversKey(schema.RangeLayout.TableKeys[parent.QuotedName]) {
				continue
			}
			isReferenced := false
			for _, child := range schema.Tables {
				if child.RefersToIndex(parent.Table, &index) {
					isReferenced, references.isInvolved[parent.Index], references.isInvolved[child.Index] = true, true, true
				}
			}
			if isReferenced {
				references.indexes[parent.Index] = append(references.indexes[parent.Index], index)
			}
		}
	}
	return references
}

// findAssumedReferences returns none if the shard has no writers.
func (t *applyTransaction) findAssumedReferences() *assumedReferences {
	if t.owned.CountRanges() == 0 {
		return &assumedReferences{}
	}
	if t.referencesSchema != t.Schema {
		t.references, t.referencesSchema = describeAssumedReferences(t.Schema), t.Schema
	}
	return t.references
}

// splitReferenceChanges separates the changes that must commit together, so that no writer sees a row without its parent.
func (t *applyTransaction) splitReferenceChanges(changes []*change.NetChange) (involved, others []*change.NetChange) {
	isInvolved := t.findAssumedReferences().isInvolved
	if len(isInvolved) == 0 {
		return nil, changes
	}
	for _, net := range changes {
		if isInvolved[net.TableIndex] {
			involved = append(involved, net)
		} else {
			others = append(others, net)
		}
	}
	return involved, others
}

// referrerJoin is one foreign key of one table.
type referrerJoin struct {
	// takenKeys is a query for the owned rows that have the key of a parked row.
	takenKeys string
	// hiddenKeys is a query for the rows that the transaction has parked, and whose key no row has. A writer can take it unnoticed.
	hiddenKeys string
	// condition compares the rows called referred and referring.
	condition string
}

func newReferrerJoin(layout *shardmap.Layout, parent *change.Table, indexes []catalog.UniqueIndex) referrerJoin {
	var takenQueries, hiddenQueries []string
	for _, index := range indexes {
		source := parent.FormatConflictSource(&index, "parked.")
		takenQueries = append(takenQueries, fmt.Sprintf("SELECT live.* FROM %s AS parked, LATERAL (SELECT pgrekey_other.* %s AND NOT %s OFFSET 0) AS live",
			parent.FormatParkedName(), source, formatFollowedCondition(layout, parent)))
		hiddenQueries = append(hiddenQueries, fmt.Sprintf(
			"SELECT * FROM %s AS parked WHERE xmin = pg_current_xact_id_if_assigned()::xid AND NOT EXISTS (SELECT %s OFFSET 0)",
			parent.FormatParkedName(), source))
	}
	return referrerJoin{takenKeys: strings.Join(takenQueries, " UNION ALL "), hiddenKeys: strings.Join(hiddenQueries, " UNION ALL ")}
}

// formatTupleQuery returns a query for the ctid of the rows in relation that refer to a result of keyQuery. Without one it does not read relation.
func (j referrerJoin) formatTupleQuery(keyQuery, relation string) string {
	return fmt.Sprintf(`(WITH referred AS MATERIALIZED (%s) SELECT referring.ctid
		FROM referred, ONLY %s AS referring WHERE EXISTS (SELECT FROM referred) AND %s)`, keyQuery, relation, j.condition)
}

// formerReferrers describes the foreign keys by the index of the referring table.
type formerReferrers struct {
	// joins has those whose parent table has a parked row.
	joins map[int][]referrerJoin
	// parentLocks is nil if the transaction has the advisory lock. Otherwise it has, by the OID of the foreign key,
	// conditions of which one is true if the row called referring has no parent or has locked it.
	parentLocks map[int]map[uint32][]string
}

func (t *applyTransaction) isAbortRunning() bool {
	move := t.Shuffle.View.GetState().Map.Move
	return move == nil || move.Request != nil && move.Request.Command == shardmap.CommandAbort && !move.Request.IsDone
}

// tryLockReferrers runs limitIdleTimeSQL and tryLockReferrersSQL.
func (t *applyTransaction) tryLockReferrers(ctx context.Context) (isLocked bool, err error) {
	batch := &pgx.Batch{}
	batch.Queue(limitIdleTimeSQL)
	batch.Queue(tryLockReferrersSQL).QueryRow(func(row pgx.Row) error { return row.Scan(&isLocked) })
	err = t.session.conn.SendBatch(ctx, batch).Close()
	return isLocked, err
}

// prepareReferenceChanges precedes the changes of the involved tables. An abort parks no referrers.
func (t *applyTransaction) prepareReferenceChanges(ctx context.Context) error {
	t.hasReferenceChanges = true
	isLocked, err := t.tryLockReferrers(ctx)
	if err == nil && !isLocked && !t.isParking && !t.isAbortRunning() {
		return errOpenKeyReuse
	}
	return err
}

// lockFormerReferrers describes the rows that must be parked, if one of the tables with parkedIndexes is involved.
// It returns none during an abort, which may leave only real duplicates parked.
func (t *applyTransaction) lockFormerReferrers(ctx context.Context, parkedIndexes []int) (referrers formerReferrers, err error) {
	references := t.findAssumedReferences()
	if t.isAbortRunning() || !slices.ContainsFunc(parkedIndexes, func(tableIndex int) bool { return references.isInvolved[tableIndex] }) {
		return referrers, nil
	}
	isLocked, err := t.tryLockReferrers(ctx)
	if err != nil {
		return referrers, err
	}
	// A writer can have committed a parked parent just before the lock.
	if parkedIndexes, err = listParkedTables(ctx, t.session.conn, t.Schema); err != nil {
		return referrers, err
	}
	referrers.joins = map[int][]referrerJoin{}
	if !isLocked {
		referrers.parentLocks = map[int]map[uint32][]string{}
	}
	for parentIndex, indexes := range references.indexes {
		if hasParkedRows := slices.Contains(parkedIndexes, parentIndex); hasParkedRows || !isLocked {
			if err := t.addForeignKeys(ctx, referrers, t.Schema.Tables[parentIndex], indexes, hasParkedRows); err != nil {
				return referrers, err
			}
		}
	}
	return referrers, nil
}

// addForeignKeys adds the foreign keys to parent to referrers.
func (t *applyTransaction) addForeignKeys(ctx context.Context, referrers formerReferrers, parent *change.Table,
	indexes []catalog.UniqueIndex, hasParkedRows bool,
) error {
	var names []string
	for _, table := range t.Schema.Tables {
		names = append(names, table.QuotedName)
	}
	var childIndex int
	var keyOID uint32
	var nullCondition string
	join := newReferrerJoin(t.Schema.RangeLayout, parent, indexes)
	rows, _ := t.session.conn.Query(ctx, referrerQuery, parent.QuotedName, names)
	_, err := pgx.ForEachRow(rows, []any{&childIndex, &keyOID, &nullCondition, &join.condition}, func() error {
		if hasParkedRows {
			referrers.joins[childIndex] = append(referrers.joins[childIndex], join)
		}
		if referrers.parentLocks == nil {
			return nil
		} else if referrers.parentLocks[childIndex] == nil {
			referrers.parentLocks[childIndex] = map[uint32][]string{}
		}
		referrers.parentLocks[childIndex][keyOID] = append(referrers.parentLocks[childIndex][keyOID], nullCondition,
			fmt.Sprintf("EXISTS (SELECT FROM ONLY %s AS referred WHERE %s AND %s FOR KEY SHARE SKIP LOCKED)",
				parent.QuotedName, join.condition, formatFollowedCondition(t.Schema.RangeLayout, parent)))
		return nil
	})
	return err
}

// formatParkedCondition returns the SQL condition that the row called parked, of table, must stay parked.
func (r formerReferrers) formatParkedCondition(table *change.Table) string {
	terms := []string{"false"}
	for _, join := range r.joins[table.Index] {
		terms = append(terms, "ctid IN "+join.formatTupleQuery(join.takenKeys, table.FormatParkedName()))
	}
	for _, keyOID := range slices.Sorted(maps.Keys(r.parentLocks[table.Index])) {
		terms = append(terms, "NOT (SELECT "+strings.Join(r.parentLocks[table.Index][keyOID], " OR ")+" FROM (SELECT parked.*) AS referring)")
	}
	return "(" + strings.Join(terms, " OR ") + ")"
}

// queueParking parks the referring follower rows, and appends the range of each to ranges. It must follow the
// unparking of their parents, which waits for the writers that are taking those keys.
func (r formerReferrers) queueParking(batch *pgx.Batch, schema *change.Schema, ranges *[]int32) {
	for _, table := range slices.DeleteFunc(slices.Clone(schema.Tables), func(table *change.Table) bool { return len(r.joins[table.Index]) == 0 }) {
		var queries []string
		for _, join := range r.joins[table.Index] {
			queries = append(queries, join.formatTupleQuery(join.takenKeys, table.QuotedName), join.formatTupleQuery(join.hiddenKeys, table.QuotedName))
		}
		condition := "ctid = ANY (ARRAY(" + strings.Join(queries, " UNION ALL ") + ")) AND " + formatFollowedCondition(schema.RangeLayout, table)
		batch.Queue(formatParkStatement(table, condition) + " RETURNING " + formatRangeExpression(schema.RangeLayout, table)).
			Query(func(rows pgx.Rows) (err error) {
				*ranges, err = pgx.AppendRows(*ranges, rows, pgx.RowTo[int32])
				return err
			})
	}
}
