package preflight

import (
	"cmp"
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

//go:embed unsupported.sql
var unsupportedQuery string

// sessionSettings make the session read-only and bound its time.
const sessionSettings = `
SET default_transaction_read_only = on;
SET statement_timeout = '2min';
SET lock_timeout = '5s';
SET jit = off`

// source is one shard of the current layout, and what was read from it.
type source struct {
	shard string
	// conn may use the application's tables. adminConn must not, and reads the log.
	conn, adminConn *pgx.Conn
	// reader runs the queries that scan or sample a table.
	reader *shardconn.Reader
	cost   SourceCost

	tables      []catalog.Table
	definitions *catalog.Definitions
	sequences   []sequence.State
	published   []publishedTable
	unsupported []refusal.Problem
	// digests has a hash of each object's definition and of each reference table's rows.
	digests       map[digestKey]string
	schemaDigests drift.SchemaDigests
	schemaSum     string
	// tableSizes is by catalog.Table.FormatName.
	tableSizes map[string]tableSize
	// firstCounter and lastCounter bound the interval in which the write rate was measured.
	firstCounter, lastCounter transactionCounter

	samples  []placement.Sample
	labels   keyLabels
	rowCount float64
	// writtenIDs is the result of sampleWAL if canReadWAL.
	canReadWAL        bool
	writtenIDs        []keyspace.ID
	sampledWriteCount int
}

// digestKey names what a digest covers.
type digestKey struct {
	object string
	// isData is true for the rows of a reference table, and false for a definition.
	isData bool
}

// runOnSources calls run for all sources in parallel and returns the first error.
func runOnSources(ctx context.Context, sources []*source, run func(context.Context, *source) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, source := range sources {
		tasks.Go(func() error {
			if err := run(ctx, source); err != nil {
				return fmt.Errorf("inspect shard %s: %w", source.shard, err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (s *source) closeConnection(ctx context.Context) {
	s.reader.Close(ctx)
	postgres.CloseReaders(ctx, s.conn, s.adminConn)
}

func (s *source) openConnections(ctx context.Context, connector *postgres.Connector, state *shardmap.State) (err error) {
	if s.adminConn, err = shardconn.ConnectToPrimary(ctx, connector, state, s.shard); err != nil {
		return err
	}
	if s.conn, err = postgres.ConnectRestricted(ctx, s.adminConn); err != nil {
		return err
	}
	if s.reader, err = shardconn.OpenReader(ctx, s.adminConn, shardconn.ListStandbys(connector, state, state.Groups[s.shard])); err != nil {
		return err
	}
	for _, conn := range []*pgx.Conn{s.conn, s.adminConn} {
		if _, err := conn.Exec(ctx, sessionSettings); err != nil {
			return err
		}
	}
	return s.readRetention(ctx)
}

// readTables sets tables, and firstCounter before it.
func (s *source) readTables(ctx context.Context, shardMap *shardmap.Map) (err error) {
	if s.firstCounter, err = readTransactionCounter(ctx, s.conn); err != nil {
		return err
	}
	if s.tables, err = introspect.ReadTables(ctx, s.conn, nil); err != nil {
		return err
	}
	for index := range s.tables {
		table := &s.tables[index]
		table.IsReference = slices.ContainsFunc(shardMap.Tables, func(recorded catalog.Table) bool {
			return recorded.IsReference && recorded.FormatName() == table.GetRootName()
		})
	}
	return nil
}

// inspectShard connects to the shard and reads everything but the samples and the reference rows.
func (s *source) inspectShard(ctx context.Context, connector *postgres.Connector, state *shardmap.State) (err error) {
	if err := s.openConnections(ctx, connector, state); err != nil {
		return err
	}
	if missing, err := ListMissingPrivileges(ctx, s.adminConn); err != nil || len(missing) > 0 {
		return cmp.Or[error](err, &refusal.Error{Problems: missing})
	}
	if err := s.readTables(ctx, state.Map); err != nil {
		return err
	}
	if s.definitions, err = introspect.ReadDefinitions(ctx, s.conn); err != nil {
		return err
	}
	if err := checkOwnerRights(s.definitions); err != nil {
		return err
	}
	if s.unsupported, err = ListUnsupported(ctx, s.conn); err != nil {
		return err
	}
	secretReaders, err := ListSecretReaders(ctx, s.adminConn)
	if err != nil {
		return err
	}
	s.unsupported = append(s.unsupported, secretReaders...)
	if err := s.checkOwners(ctx); err != nil {
		return err
	}
	if err := s.checkExpressions(ctx); err != nil {
		return err
	}
	if err := cmp.Or(s.checkExtensionTables(ctx), s.checkSavedDuplicates(ctx)); err != nil {
		return err
	}
	if s.published, err = introspect.QueryCatalog(ctx, s.conn, publicationsQuery, pgx.RowToStructByPos[publishedTable]); err != nil {
		return fmt.Errorf("read the publications: %w", err)
	}
	if s.sequences, err = sequence.ReadStates(ctx, s.conn); err != nil {
		return err
	}
	if s.tableSizes, err = readTableSizes(ctx, s.conn); err != nil {
		return err
	}
	if err := s.checkKeyLookups(ctx); err != nil {
		return err
	}
	digests, err := drift.RefreshSchemaDigests(ctx, s.conn, nil, drift.SchemaDigests{})
	s.setDigests(digests)
	return err
}

func (s *source) setDigests(definitions drift.SchemaDigests) {
	s.schemaDigests, s.schemaSum, s.digests = definitions, definitions.ComputeSum(), make(map[digestKey]string, len(definitions.Digests))
	for object, digest := range definitions.Digests {
		s.digests[digestKey{object: object}] = digest
	}
}

// inspectSources inspects the shards of the current layout, in its order.
func inspectSources(ctx context.Context, connector *postgres.Connector, state *shardmap.State, sources []*source) error {
	err := runOnSources(ctx, sources, func(ctx context.Context, source *source) error { return source.inspectShard(ctx, connector, state) })
	for _, table := range sources[0].tables {
		if err == nil && table.IsReference && !table.IsPartitioned {
			err = compareReferenceTable(ctx, sources, &table)
		}
	}
	return err
}
