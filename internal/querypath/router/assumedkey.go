package router

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/routerproof"
)

// A statement is repeated if two of its snapshots can have the same assumed key. fence/removedkey.go has the protocol.

// maxRemovedKeyBytes limits the keys that one shard lists for one attempt. The statement is repeated after a larger DELETE.
const maxRemovedKeyBytes = 2 << 20

var errKeyChangedShard = &transientError{cause: errors.New("an assumed key can have changed its shard while the statement took its snapshots")}

// assumedKeyCheck is the check of one attempt that has all its snapshots.
type assumedKeyCheck struct {
	shards    *shardConnector
	execution *execution
	// readers has the participants with a snapshot, in the order of shard names. The others have read no table.
	readers []*participant
	// removedKeys has the comma-separated JSON of the keys, by table name and by the shard that has removed them.
	removedKeys map[string]map[string][]byte
	byteCount   int
	memory      memory.Reservation
}

// checkAssumedKeys returns errKeyChangedShard unless no assumed key is in two snapshots of the attempt.
func (c *visibilityCheck) checkAssumedKeys() error {
	e := c.execution
	if e.route.AssumedKeyTables == nil || c.snapshots != nil {
		return nil
	}
	k := &assumedKeyCheck{shards: c.shards, execution: e, removedKeys: map[string]map[string][]byte{}}
	defer k.memory.Release()
	k.readers = slices.DeleteFunc(slices.Clone(e.participants), func(p *participant) bool { return p.commitReport == nil })
	if len(k.readers) < 2 {
		return nil
	}
	slices.SortFunc(k.readers, func(left, right *participant) int { return strings.Compare(left.shard, right.shard) })
	if err := k.listRemovedKeys(); err != nil {
		return err
	}
	for _, tableName := range slices.Sorted(maps.Keys(k.removedKeys)) {
		if err := k.searchRemovedKeys(tableName); err != nil {
			return err
		}
	}
	return nil
}

func (k *assumedKeyCheck) listRemovedKeys() error {
	rootNames, _ := json.Marshal(k.execution.route.AssumedKeyTables) // Strings always encode.
	// A row move to one of the readers is in both snapshots or in neither, and its destination logs a later removal.
	includesMoved := len(k.readers) < visibility.CountOwners(k.execution.shardMap)
	values := [][]byte{rootNames, strconv.AppendBool(nil, includesMoved), strconv.AppendInt(nil, maxRemovedKeyBytes, 10)}
	return k.runRound(fence.ListRemovedKeys, func(string) [][]byte { return values }, func(shard string, row [][]byte) error {
		tableName, keys := string(row[0]), row[1]
		if keys == nil {
			return errKeyChangedShard
		}
		if k.removedKeys[tableName] == nil {
			k.removedKeys[tableName] = map[string][]byte{}
		}
		k.removedKeys[tableName][shard] = bytes.Clone(keys)
		k.byteCount += len(keys)
		return k.shards.memory.reserveBytes(k.shards.request.ctx, &k.memory, valueCopyCount*k.byteCount)
	})
}

func (k *assumedKeyCheck) searchRemovedKeys(tableName string) error {
	buildValues := func(searchedShard string) [][]byte {
		var lists [][]byte
		for shard, keys := range k.removedKeys[tableName] {
			if shard != searchedShard {
				lists = append(lists, keys)
			}
		}
		if lists == nil {
			return nil
		}
		return [][]byte{fmt.Appendf(nil, "[%s]", bytes.Join(lists, []byte{','}))}
	}
	err := k.runRound(fence.FormatRemovedKeySearch(tableName), buildValues, func(shard string, row [][]byte) error {
		move := k.execution.shardMap.Move
		if rowRange, err := strconv.Atoi(string(row[0])); err == nil && rowRange != shardmap.NoRange && move.IsFencedByRange() &&
			!move.GetOwnedRanges(shard).Contains(rowRange) {
			return nil // A follower row.
		}
		return errKeyChangedShard
	})
	if serverError, isFound := errors.AsType[*pgwire.Error](err); isFound && !isTransient(err) && serverError.Code != codeQueryCanceled {
		// A logged value can be invalid input, as after a migration. The next attempt's snapshots follow its removal.
		return &transientError{cause: fmt.Errorf("search table %s for removed keys: %w", tableName, err)}
	}
	return err
}

// runRound sends sql to each of k.readers for which buildValues returns its last parameters, before it reads any reply.
// It needs further connections, because the statement is still running.
func (k *assumedKeyCheck) runRound(sql string, buildValues func(shard string) [][]byte, handleRow func(shard string, row [][]byte) error) (err error) {
	var sent []*participant
	for _, reader := range k.readers {
		values := buildValues(reader.shard)
		if values == nil {
			continue
		}
		var p *participant
		if p, err = k.sendQuery(reader, sql, values); err != nil {
			break
		}
		sent = append(sent, p)
	}
	var row pgproto3.DataRow
	for _, p := range sent {
		for message := range p.readRows {
			if err = cmp.Or(err, row.Decode(message.GetBody())); err == nil {
				err = handleRow(p.shard, row.Values)
			}
		}
		err = p.finishProvedBatch(err)
	}
	return err
}

func (k *assumedKeyCheck) sendQuery(reader *participant, sql string, values [][]byte) (*participant, error) {
	shards, e := k.shards, k.execution
	if _, err := shards.router.loadShardSecret(shards.request.ctx, reader.shard); err != nil {
		return nil, err
	}
	// A switchover waits for the reader's connection, so it must admit this one.
	connection, err := shards.acquireConnection(pool.Request{
		Shard: reader.shard, SettingsSQL: shards.transaction.Initial.SettingsSQL, IsInTransaction: true,
	})
	if err != nil {
		return nil, err
	}
	p := &participant{shards: shards, connection: connection, shard: reader.shard}
	var arguments fenceArguments
	arguments.encodeValues(e.shardMap.Epoch, &e.findTarget(p.shard).Destination)
	for _, value := range append([][]byte{[]byte(p.computeProof(routerproof.PurposeLookup)), []byte(reader.commitReport.Snapshot)}, values...) {
		arguments.Append(value, pgwire.FormatText)
	}
	p.beginBatch()
	p.statementStep = p.stepCount
	p.queueStep(pool.Statement{SQL: sql}, &arguments.Arguments)
	p.sendBatch()
	return p, nil
}
