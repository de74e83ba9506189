package attach

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/keycompare"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// CheckGeneratedKeys records a problem for each generated key of state.Map that has, or can get, one value on two of groups.
func (i *Inspector) CheckGeneratedKeys(ctx context.Context, state *shardmap.State, groups []*shardmap.Group) error {
	var conns []*pgx.Conn
	for _, group := range groups {
		conn, err := i.connector.WithLogin(group.GetLogin()).Connect(ctx, state.FormatPrimaryAddress(group), i.database)
		if err != nil {
			return fmt.Errorf("shard %s: %w", group.Name, err)
		}
		defer conn.Close(ctx)
		reader, err := shardconn.OpenReader(ctx, conn, shardconn.ListStandbys(i.connector, state, group))
		if err != nil {
			return fmt.Errorf("shard %s: %w", group.Name, err)
		}
		defer reader.Close(ctx)
		conns = append(conns, reader.Conn)
	}
	for table, index := range catalog.IterateGeneratedKeys(state.Map.Tables) {
		if !state.Map.Current.NeedsKeyCheck(table, index) {
			continue
		}
		if err := i.checkKeySequence(ctx, conns[0], state.Map, table, index); err != nil {
			return err
		}
		found, err := keycompare.FindDuplicate(ctx, state.Map.Current.Shards, conns, table, index)
		if err != nil {
			return fmt.Errorf("compare index %q of table %s across the shards: %w", index.Name, table.FormatName(), err)
		}
		if found != nil {
			i.addProblem(found.Shards[0], fmt.Sprintf("value %s of unique constraint %q of table %s is also on %s",
				found.Value, index.Name, table.FormatName(), found.Shards[1]),
				"change one of the rows or, if the application needs it to be unique only within a shard, pass --assume-unique "+index.Name)
		}
	}
	return nil
}

// columnSequencesQuery returns the sequences that fill the column with the name and the table of its arguments.
const columnSequencesQuery = `SELECT formatted_name FROM application_relation WHERE relkind = 'S' AND oid IN (
	SELECT pg_get_serial_sequence(%[1]s, %[2]s)::regclass::oid UNION
	SELECT refobjid FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
	JOIN pg_depend ON (classid, objid, refclassid) = ('pg_attrdef'::regclass, pg_attrdef.oid, 'pg_class'::regclass)
	WHERE attrelid = %[1]s::regclass AND attname = %[2]s)`

// checkKeySequence records a problem if the sequence of index is not among those of shardMap, which issue other values on each shard.
func (i *Inspector) checkKeySequence(
	ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, table *catalog.Table, index *catalog.UniqueIndex,
) error {
	tableName, columnName := sqltext.QuoteLiteral(table.GetRootName()), sqltext.QuoteLiteral(table.FindGeneratedColumn(index).Name)
	names, err := introspect.QueryCatalog(ctx, conn, fmt.Sprintf(columnSequencesQuery, tableName, columnName), pgx.RowTo[string])
	for _, name := range names {
		if !slices.ContainsFunc(shardMap.Sequences, func(sequence shardmap.Sequence) bool { return sequence.Name == name }) {
			i.addProblem(shardMap.Current.Shards[0],
				fmt.Sprintf("sequence %s can issue the same values as on another shard, which would violate unique constraint %q",
					name, index.Name),
				"give each shard its own ascending values with ALTER SEQUENCE ... INCREMENT ... RESTART, or pass --assume-unique "+index.Name)
		}
	}
	return err
}
