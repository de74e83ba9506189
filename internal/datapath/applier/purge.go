package applier

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

const (
	// purgeSaveInterval bounds the work that a restart repeats.
	purgeSaveInterval  = time.Second
	writerPollInterval = 50 * time.Millisecond
)

// purger deletes what earlier generations have delivered: first from the tables, then from the
// parked tables, to which a writer can move a row meanwhile, and then from the inbox.
type purger struct {
	*environment
	changes *changeApplier
	control *controlQueue
	// remainingCost is the result of Applier.GetPurgeCost.
	remainingCost atomic.Int64

	pass     purgePass
	saveTime time.Time
}

func (p *purger) loadPass(ctx context.Context) error {
	return p.sessions.runWithSession(ctx, func(s *session) error {
		return s.conn.QueryRow(ctx, "SELECT pass FROM pgrekey.purge_progress").Scan(&p.pass)
	})
}

func (p *purger) purgeStreams(ctx context.Context) error {
	err := p.loadPass(ctx)
	for deleter := newRowDeleter(p.environment); err == nil; {
		recordChanged, purging := p.streams.watchRecords(), p.streams.selectPurging()
		if len(purging) > 0 {
			err = p.runStep(ctx, deleter, purging)
			continue
		}
		p.remainingCost.Store(0)
		select {
		case <-recordChanged:
		case <-ctx.Done():
			return nil
		}
	}
	return fmt.Errorf("delete the rows of an earlier copy: %w", err)
}

func (p *purger) runStep(ctx context.Context, deleter *rowDeleter, purging map[string]stream) error {
	generations := map[string]int64{}
	for source, s := range purging {
		generations[source] = s.generation
	}
	hasStaleRows := func(source string) bool {
		return !describeStaleRows(p.Schema, map[string]stream{source: purging[source]}).isEmpty()
	}
	if p.pass.setMembers(generations, hasStaleRows) {
		p.changes.waitForTransaction() // It can be unparking a stale row.
	}
	finished := map[string]stream{}
	for _, source := range p.pass.listFinishedSources() {
		finished[source] = purging[source]
	}
	if len(finished) > 0 {
		return p.finishStreams(ctx, finished)
	}
	return p.advancePass(ctx, deleter, describeStaleRows(p.Schema, purging).formatCondition)
}

// advancePass deletes the follower rows of one chunk that satisfy formatCondition, and stores the progress from time to time.
func (p *purger) advancePass(ctx context.Context, deleter *rowDeleter, formatCondition func(*change.Table) string) error {
	if err := p.purgeChunk(ctx, deleter, formatCondition); err != nil || time.Since(p.saveTime) < purgeSaveInterval {
		return err
	}
	p.saveTime = time.Now()
	return p.sessions.runWithSession(ctx, func(s *session) error {
		return s.executeDurably(ctx, "UPDATE pgrekey.purge_progress SET pass = $1", p.pass)
	})
}

func (p *purger) purgeChunk(ctx context.Context, deleter *rowDeleter, formatCondition func(*change.Table) string) error {
	if err := p.Pacer.WaitUntilResumed(ctx); err != nil {
		return err
	}
	table := p.Schema.Tables[p.pass.Next.TableIndex]
	if !p.pass.isMeasured {
		storage, err := deleter.readStorage(ctx, table.QuotedName)
		if err != nil {
			return err
		}
		p.pass.recordTableSize(storage.FileNode, storage.BlockCount)
	}
	next := p.pass.Next
	p.remainingCost.Store((p.pass.blockCount - next.Block) * scannedBlockCost)
	// No cut passes a stream that is copying. Even so, an owned row is never deleted.
	condition := fmt.Sprintf("CASE WHEN %s THEN get_bit((SELECT readable FROM pgrekey.shard_state), %s) = 0 END",
		formatCondition(table), formatRangeExpression(p.Schema.RangeLayout, table))
	chunk := bulkread.Chunk{
		Relation: table.QuotedName, FileNode: next.FileNode, Condition: condition,
		FirstBlock: next.Block, EndBlock: min(next.Block+purgeChunkBlockCount, p.pass.blockCount),
	}
	isRewritten, err := deleter.deleteFromChunk(ctx, chunk)
	if isRewritten {
		p.pass.isMeasured = false
	} else if err == nil {
		p.pass.recordChunk(chunk.EndBlock, len(p.Schema.Tables))
	}
	return err
}

// finishStreams follows the cycle of streams, which is by source, and lets their copy begin.
func (p *purger) finishStreams(ctx context.Context, streams map[string]stream) error {
	if stale := describeStaleRows(p.Schema, streams); !stale.isEmpty() {
		if err := p.purgeParkedTables(ctx, stale); err != nil {
			return err
		}
	}
	var sources, terms []string
	for source, s := range streams {
		sources = append(sources, source)
		terms = append(terms, fmt.Sprintf("source = %s AND generation < %d", sqltext.QuoteLiteral(source), s.generation))
	}
	if err := newRowDeleter(p.environment).deleteFromRelation(ctx, "pgrekey.inbox", strings.Join(terms, " OR ")); err != nil {
		return err
	}
	return fanout.RunOnShards(ctx, sources, func(_ context.Context, source string) error {
		_, err := p.control.changeStream(source, func(r streamRecord, _ *pgx.Conn, _ *pgx.Batch) (streamRecord, error) {
			return r.finishPurge(streams[source].generation), nil
		})
		return err
	})
}

func (p *purger) purgeParkedTables(ctx context.Context, stale staleRows) error {
	if err := p.waitForParkingTransactions(ctx); err != nil {
		return err
	}
	var tableIndexes []int
	err := p.sessions.runWithSession(ctx, func(s *session) (err error) {
		tableIndexes, err = listParkedTables(ctx, s.conn, p.Schema)
		return err
	})
	for _, tableIndex := range tableIndexes {
		if table := p.Schema.Tables[tableIndex]; err == nil {
			err = newRowDeleter(p.environment).deleteFromRelation(ctx, table.FormatParkedName(), stale.formatCondition(table))
		}
	}
	return err
}

// waitForParkingTransactions returns when the transactions that have written to a parked table have
// ended. A standby can have shown that such a row has left its table before the primary shows it as parked.
func (p *purger) waitForParkingTransactions(ctx context.Context) error {
	var transactions []string
	for {
		err := p.sessions.runWithSession(ctx, func(s *session) error {
			return s.conn.QueryRow(ctx, `SELECT array_agg(DISTINCT virtualtransaction) FROM pg_locks JOIN pg_class ON pg_class.oid = relation
				WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND mode = 'RowExclusiveLock'
				AND relnamespace = 'pgrekey'::regnamespace AND relname ~ '^parked_' AND coalesce(virtualtransaction = ANY ($1), true)`,
				transactions).Scan(&transactions)
		})
		if err != nil || len(transactions) == 0 {
			return err
		}
		if err := timeutil.Sleep(ctx, writerPollInterval); err != nil {
			return err
		}
	}
}
