// Package bootstrap creates the first layout of a cluster whose controllers and agents are running.
package bootstrap

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// Database is the name of the application's database.
const Database = "app"

// MaxReplicaCount limits the replicas of one shard.
const MaxReplicaCount = 7

// ErrAlreadyInitialized means that the cluster has a map.
var ErrAlreadyInitialized = errors.New("the cluster is already initialized; change its layout with `pgrekey reshard`")

// Request describes the first layout.
type Request struct {
	ShardCount      int
	ReplicaCount    int
	KeyColumns      []string
	TableKeys       []catalog.TableKey
	Schema          *Script
	ReferenceTables []string
	Assumed         preflight.Assumptions
	// Hosts is as in shardmap.Layout.
	Hosts []string
}

// ValidateReplicaCount checks the value of --replicas.
func ValidateReplicaCount(replicaCount int) error {
	if replicaCount < 1 || replicaCount > MaxReplicaCount {
		return fmt.Errorf("--replicas is %d; use 1 to %d", replicaCount, MaxReplicaCount)
	}
	return nil
}

// Validate checks what can be checked without a server.
func (r *Request) Validate() error {
	if err := ValidateReplicaCount(r.ReplicaCount); err != nil {
		return err
	}
	if r.ShardCount == 0 || len(r.KeyColumns) == 0 {
		return errors.New("a new cluster needs --shards (at least 1) and --key")
	}
	return placement.ValidateShardCount(r.ShardCount)
}

// InitializeCluster creates the shards and their schema, and writes the map last. After a failure it can be called again.
func (s *Session) InitializeCluster(ctx context.Context, request *Request) error {
	layout, err := s.createReadyShards(ctx, request)
	if err != nil {
		return err
	}
	err = s.runOnShards(ctx, layout.Shards, func(ctx context.Context, conn *pgx.Conn, address string, _ int) error {
		return s.applySchema(ctx, conn, address, request.Schema)
	})
	if err != nil {
		return err
	}
	if err := s.checkManagedCollations(ctx, layout.Shards); err != nil {
		return err
	}
	if err := s.copyPasswordVerifiers(ctx, layout.Shards); err != nil {
		return err
	}
	shardMap := &shardmap.Map{FormatVersion: shardmap.FormatVersion, ClusterID: rand.Text(), Epoch: 1, Database: Database, LastLayoutID: layout.ID}
	var sequenceScripts []string
	err = s.runOnShards(ctx, layout.Shards[:1], func(ctx context.Context, conn *pgx.Conn, _ string, _ int) (err error) {
		if sequenceScripts, err = completeMap(ctx, conn, shardMap, request); err != nil {
			return err
		}
		return fence.InstallSchema(ctx, conn, shardMap, layout.Shards[0]) // copyReferenceRows reads with its functions.
	})
	if err != nil {
		return err
	}
	err = s.runOnShards(ctx, layout.Shards, func(ctx context.Context, conn *pgx.Conn, _ string, shardIndex int) error {
		if shardIndex > 0 {
			if err := runWithoutReplicaTriggers(ctx, conn, func() error { return s.copyReferenceRows(ctx, conn, shardMap) }); err != nil {
				return err
			}
			if err := fence.InstallSchema(ctx, conn, shardMap, layout.Shards[shardIndex]); err != nil {
				return err
			}
		}
		if _, err := conn.Exec(ctx, sequenceScripts[shardIndex]); err != nil {
			return fmt.Errorf("interleave the sequences: %w", err)
		}
		if err := storedtime.InstallWrappers(ctx, conn, shardMap.Tables); err != nil {
			return err
		}
		if _, err := fence.RecordSQL(ctx, conn); err != nil {
			return err
		}
		return runWithoutReplicaTriggers(ctx, conn, func() error { return fence.DeleteMisplacedRows(ctx, conn, shardMap, layout.Shards[shardIndex]) })
	})
	if err != nil {
		return err
	}
	return s.storeFirstMap(ctx, shardMap)
}

// storeFirstMap writes shardMap, and then deletes the groups and the hosts of failed attempts.
// Agents delete no instance before there is a map, so until then those groups must keep their ports.
func (s *Session) storeFirstMap(ctx context.Context, shardMap *shardmap.Map) error {
	_, err := s.store.UpdateMap(ctx, func(stored *shardmap.Map) error {
		if stored.Current != nil {
			return ErrAlreadyInitialized
		}
		*stored = *shardMap
		return nil
	})
	for name, group := range s.View.GetState().Groups {
		if err == nil && group.LayoutID < shardMap.Current.ID {
			err = s.store.DeleteGroup(ctx, name)
		}
	}
	for _, host := range s.listRemovedHosts(ctx) {
		if err == nil {
			err = s.store.DeleteHost(ctx, host)
		}
	}
	if err == nil {
		s.copyFirstMap(ctx, shardMap)
	}
	return err
}

// copyReferenceRows gives target the reference rows of the first shard, because a default such as now() differs between shards.
func (s *Session) copyReferenceRows(ctx context.Context, target *pgx.Conn, shardMap *shardmap.Map) error {
	return s.runOnShards(ctx, shardMap.Current.Shards[:1], func(ctx context.Context, source *pgx.Conn, _ string, _ int) error {
		return schemacopy.CopyReferenceTables(ctx, source, target, shardMap.Tables)
	})
}

// createShards returns a layout that has only its ID and its running, empty shards.
func (s *Session) createShards(ctx context.Context, request *Request) (*shardmap.Layout, error) {
	if s.View.GetState().Map != nil {
		return nil, ErrAlreadyInitialized
	}
	state, err := s.registerHosts(ctx)
	if err == nil {
		err = s.checkNoLostCluster(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := state.ValidateHosts(request.Hosts, request.ReplicaCount); err != nil {
		return nil, err
	}
	if err := s.store.PutSettings(ctx, shardmap.Settings{ReplicaCount: request.ReplicaCount, Database: Database}); err != nil {
		return nil, err
	}
	layout := &shardmap.Layout{ID: 1, Hosts: request.Hosts}
	if removedHosts := s.listRemovedHosts(ctx); len(removedHosts) > 0 && len(layout.Hosts) == 0 {
		layout.Hosts = slices.DeleteFunc(slices.Sorted(maps.Keys(state.Hosts)), func(host string) bool { return slices.Contains(removedHosts, host) })
	}
	for _, group := range state.Groups {
		layout.ID = max(layout.ID, group.LayoutID+1)
	}
	for shardIndex := range request.ShardCount {
		layout.Shards = append(layout.Shards, shardmap.FormatShardName(layout.ID, shardIndex))
	}
	if err := s.store.CreateGroups(ctx, layout); err != nil {
		return nil, err
	}
	return layout, s.waitForNewShards(ctx, layout.Shards)
}

// completeMap sets the tables, the layout and the sequences of shardMap from one shard's catalogs.
func completeMap(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, request *Request) (sequenceScripts []string, err error) {
	if shardMap.Tables, err = introspect.ReadTables(ctx, conn, request.ReferenceTables); err != nil {
		return nil, err
	}
	if shardMap.Current, err = placement.CreateUniformLayout(shardMap.LastLayoutID, request.ShardCount,
		request.KeyColumns, shardMap.Tables, request.TableKeys...); err != nil {
		return nil, err
	}
	shardMap.Current.Hosts = request.Hosts
	if err := preflight.CheckFirstLayout(ctx, conn, shardMap, request.ReplicaCount, request.Assumed); err != nil {
		return nil, err
	}
	preflight.MarkAssumedKeys(shardMap.Tables, request.Assumed.Unique)
	shardMap.Sequences, err = sequence.Read(ctx, conn)
	if err != nil {
		return nil, err
	}
	return sequence.FormatInitialScripts(shardMap.Sequences, request.ShardCount)
}
