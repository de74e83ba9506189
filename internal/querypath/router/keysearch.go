package router

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	// Two writers of one key wait for each other. A random timeout lets one undo its statement first.
	minKeyWaitTimeout, keyWaitTimeoutSpread = 5 * time.Millisecond, 50 * time.Millisecond

	// A sequence advances by this many nextval calls before it is locked instead. The client's transaction would hold that lock for longer.
	maxSkipCallCount, maxJoinedSkipCallCount = "20000", "5000000"

	replaceLockTimeoutSQL = `SELECT pg_catalog.set_config('pgrekey.lock_timeout', pg_catalog.current_setting('lock_timeout'), true),
		pg_catalog.set_config('lock_timeout', $1, true)`
	restoreLockTimeoutSQL = "SELECT pg_catalog.set_config('lock_timeout', pg_catalog.current_setting('pgrekey.lock_timeout'), true)"
)

var (
	errKeyInUse     = &transientError{cause: errors.New("an open transaction on another shard uses a supplied key or its sequence")}
	errUnknownIndex = &transientError{cause: errors.New("a shard has reported a key of an index that is not in the map yet")}
)

// keySearch finds the rows of other shards that have the keys which one attempt has written.
type keySearch struct {
	shards    *shardConnector
	execution *execution
	// shardMap is the newest map, also in a transaction that keeps one snapshot.
	shardMap     *shardmap.Map
	isRepeatable bool
	// omitsWait is true if the keys have no written rows, so that the search only reads committed ones.
	omitsWait bool
}

// shardSearch is one round of a keySearch on one shard.
type shardSearch struct {
	destination shardmap.Destination
	keys        []*keyReport
	keysJSON    []byte
	// rowsJSON is nil in the first round, which only finds candidates.
	rowsJSON []byte
	// assertsRanges makes a round without keys fail if a cut has given ranges of destination to a shard that is not searched.
	assertsRanges bool
	// recordedEpoch is the result of getRecordedEpoch in the first round on a shard with a written key, and else 0.
	recordedEpoch int64

	participant *participant
	// interrupted is the state of a participant of the client's transaction, which the round restores. It is nil for any other.
	interrupted *suspendedBatch
	savepointID savepointID
	matches     []duplicateKey
}

func newKeySearch(shards *shardConnector, e *execution) *keySearch {
	return &keySearch{
		shards: shards, execution: e, shardMap: shards.transaction.applyMigration(shards.router.View.GetState().Map),
		isRepeatable: canUndoStatement(e),
	}
}

func (k *keySearch) findDuplicates(allReports []*indexReports) (duplicates []duplicateKey, err error) {
	for _, reports := range allReports {
		if !reports.resolveName(k.shardMap.Tables) {
			return nil, errUnknownIndex
		}
		searches := planCandidateSearches(k.shardMap, reports)
		if err := k.runRound(reports, searches); err != nil {
			return nil, err
		}
		searches = planRowSearches(searches)
		k.omitWaitOnSource(searches)
		if err := k.runRound(reports, searches); err != nil {
			return nil, err
		}
		for _, search := range searches {
			duplicates = append(duplicates, slices.DeleteFunc(search.matches, search.isFollowerRow)...)
		}
		if len(duplicates) == 0 && !k.omitsWait {
			k.shards.transaction.recordFormerKeyHolders(searches)
		}
	}
	return duplicates, nil
}

// omitWaitOnSource makes the search on the shard that moved rows have left only read. Their deleted versions block every other writer.
func (k *keySearch) omitWaitOnSource(searches []*shardSearch) {
	for _, search := range searches {
		if step := k.execution.rowMove; k.omitsWait || step != nil && step.source == search.destination.Shard {
			search.rowsJSON = []byte("[]")
		}
	}
}

// resolveName sets table and index, and reports whether tables has them.
func (r *indexReports) resolveName(tables []catalog.Table) bool {
	position := slices.IndexFunc(tables, func(table catalog.Table) bool {
		return table.Schema == r.name.schema && table.Name == r.name.table
	})
	for table, index := range catalog.IterateGeneratedKeys(tables[max(position, 0) : position+1]) {
		if index.Name == r.name.index {
			r.table, r.index = table, index
		}
	}
	return r.index != nil
}

// planCandidateSearches returns a search for all keys on each owner, in the order of shard names.
// A shard's own index has checked its own keys.
func planCandidateSearches(shardMap *shardmap.Map, reports *indexReports) (searches []*shardSearch) {
	keys, writers := make([]*keyReport, len(reports.keys)), map[string]bool{}
	for index := range reports.keys {
		keys[index], writers[reports.keys[index].shard] = &reports.keys[index], true
	}
	keysJSON := encodeKeys(keys)
	for _, destination := range shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval) {
		search := &shardSearch{destination: destination, keys: keys, keysJSON: keysJSON}
		if len(writers) == 1 && writers[destination.Shard] {
			search.keys = nil
			search.assertsRanges = destination.Ranges != nil
		}
		if writers[destination.Shard] {
			search.recordedEpoch = getRecordedEpoch(shardMap.Move)
		}
		searches = append(searches, search)
	}
	slices.SortFunc(searches, func(left, right *shardSearch) int {
		return cmp.Compare(left.destination.Shard, right.destination.Shard)
	})
	return searches
}

// planRowSearches returns the second round for the candidates of the first.
func planRowSearches(candidateSearches []*shardSearch) (searches []*shardSearch) {
	for _, first := range candidateSearches {
		search := &shardSearch{destination: first.destination}
		var rowTexts []string
		for _, candidate := range first.matches {
			if candidate.shard != first.destination.Shard {
				search.keys, rowTexts = append(search.keys, candidate.keyReport), append(rowTexts, candidate.rowText)
			}
		}
		if search.keys != nil {
			search.keysJSON = encodeKeys(search.keys)
			search.rowsJSON, _ = json.Marshal(rowTexts) // Strings always encode.
			searches = append(searches, search)
		}
	}
	return searches
}

// encodeKeys returns the JSON array of keys, which is not empty.
func encodeKeys(keys []*keyReport) (encoded []byte) {
	for _, key := range keys {
		encoded = append(append(encoded, ','), key.keyJSON...)
	}
	encoded[0] = '['
	return append(encoded, ']')
}

func (s *shardSearch) isFollowerRow(match duplicateKey) bool {
	owned, rowRange := s.destination, match.holder.Range
	return rowRange != shardmap.NoRange && rowRange != owned.Range && (owned.Ranges == nil || !owned.Ranges.Contains(rowRange))
}

// runRound sends every one of searches before it reads any reply.
func (k *keySearch) runRound(reports *indexReports, searches []*shardSearch) (err error) {
	column := reports.table.FindGeneratedColumn(reports.index)
	var sent []*shardSearch
	for _, search := range searches {
		skipsValues := search.rowsJSON == nil && column.KeyType != keyspace.TypeUUID
		hasQuery := search.keys != nil || search.assertsRanges
		recordsEpoch := search.recordedEpoch != 0 && !k.omitsWait
		if recordsEpoch {
			if _, err = k.shards.router.loadShardSecret(k.shards.request.ctx, search.destination.Shard); err != nil {
				break
			}
		} else if !hasQuery && !skipsValues {
			continue
		}
		if err = k.beginSearch(search); err != nil {
			break
		}
		if recordsEpoch {
			search.queueEpochRecord()
		}
		if skipsValues { // The search must find each value that the sequence has issued until then.
			search.queueSkip(reports.table.GetRootName(), column.Name)
		}
		if hasQuery {
			search.queueQuery(k.shardMap.Epoch, reports)
		}
		search.sendBatch()
		sent = append(sent, search)
	}
	for _, search := range sent {
		err = cmp.Or(err, search.readMatches(reports))
	}
	return err
}

// beginSearch uses the client's transaction where that has written, because it must see its own changes and cannot wait for them.
func (k *keySearch) beginSearch(search *shardSearch) error {
	shard := search.destination.Shard
	p := k.shards.transaction.FindPinned(shard)
	for _, candidate := range k.execution.participants {
		if candidate.shard == shard && (len(k.execution.participants) == 1 || candidate.hasEffect()) {
			p = candidate
		}
	}
	if p != nil {
		search.interrupted = new(p.suspendBatch())
		p.beginBatch()
		search.savepointID = p.queueNewSavepoint()
	} else {
		var err error
		if p, err = k.shards.acquireOutsideTransaction(shard); err != nil {
			return err
		}
		p.beginBatch()
		p.queueCommand(beginInternalWriteSQL)
	}
	timeout := minKeyWaitTimeout + rand.N(keyWaitTimeoutSpread)
	if !k.isRepeatable {
		timeout = minPinnedLockTimeout + rand.N(lockTimeoutSpread)
	}
	p.queueTextStep(replaceLockTimeoutSQL, strconv.FormatInt(timeout.Milliseconds(), 10))
	search.participant = p
	return nil
}

func (s *shardSearch) queueSkip(tableName, columnName string) {
	maxCallCount := maxSkipCallCount
	if s.interrupted != nil {
		maxCallCount = maxJoinedSkipCallCount
	}
	s.participant.queueTextStep(fencesql.SkipSuppliedValuesSQL, tableName, columnName, string(s.keysJSON), maxCallCount)
}

func (s *shardSearch) queueQuery(epoch int64, reports *indexReports) {
	var arguments fenceArguments
	arguments.encodeValues(epoch, &s.destination)
	keysJSON := s.keysJSON
	if s.keys == nil {
		keysJSON = []byte("[]")
	}
	for _, value := range [][]byte{[]byte(reports.name.index), keysJSON, s.rowsJSON} {
		arguments.Append(value, pgwire.FormatText)
	}
	arguments.ResultFormats = []int16{pgwire.FormatBinary}
	s.participant.statementStep = s.participant.stepCount
	s.participant.queueStep(pool.Statement{SQL: fence.FormatKeySearch(reports.table.FormatName())}, &arguments.Arguments)
}

func (s *shardSearch) sendBatch() {
	if s.interrupted != nil {
		s.participant.queueCommand(restoreLockTimeoutSQL)
		s.participant.queueSavepointCommand(releaseSavepointCommand, s.savepointID)
	} else {
		s.participant.queueCommand("COMMIT")
	}
	s.participant.sendBatch()
}

// readMatches reads the reply, and then releases or restores the participant.
func (s *shardSearch) readMatches(reports *indexReports) (err error) {
	p := s.participant
	for message := range p.readRows {
		err = cmp.Or(err, s.addMatch(reports, message))
	}
	if err = cmp.Or(err, p.confirmResult()); p.forgetRefusedSecret() {
		err = &transientError{cause: p.serverError}
	}
	if s.interrupted == nil {
		p.releaseConnection()
	} else {
		if p.serverError != nil {
			p.rollBackAndRelease(s.savepointID) // transaction.canContinue reports a failure.
		}
		p.restoreBatch(*s.interrupted)
	}
	switch pgwire.GetCode(err) {
	case codeLockNotAvailable:
		return errKeyInUse
	case codeOutcomeUnknown:
		return &transientError{cause: err}
	}
	return err
}

func (s *shardSearch) addMatch(reports *indexReports, message pgwire.Message) error {
	var row pgproto3.DataRow
	if err := row.Decode(message.GetBody()); err != nil {
		return err
	}
	keyIndex, rowRange := binary.BigEndian.Uint32(row.Values[0]), int32(binary.BigEndian.Uint32(row.Values[1])) //nolint:gosec // Signed.
	holder := shardmap.Destination{Shard: s.destination.Shard, Range: int(rowRange)}
	s.matches = append(s.matches, duplicateKey{reports: reports, keyReport: s.keys[keyIndex], holder: holder})
	return nil
}
