package mover

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/bulkread"
	"github.com/pgrekey/pgrekey/internal/datapath/verify"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// termNamePrefix and the term form the application_name of the workers of an attached shard.
const termNamePrefix = "pgrekey_term_"

// shardAccess reaches the servers of one shard, from any host, during one term and schema version.
type shardAccess struct {
	mover *Mover
	shard string
	term  int64
	// group is any version of the shard's group in term.
	group *shardmap.Group
	// shardMap is any version of the map during the move that has the schema version.
	shardMap  *shardmap.Map
	getSchema func() (*change.Schema, error)
	// config connects to the primary.
	config      *pgx.ConnConfig
	servers     *bulkread.Shard
	digestStore *verify.Store
	logger      *slog.Logger
}

func newShardAccess(m *Mover, state *shardmap.State, shard string) *shardAccess {
	group := state.Groups[shard]
	a := &shardAccess{mover: m, shard: shard, term: group.Term, group: group, shardMap: state.Map, logger: m.Logger.With("shard", shard)}
	a.getSchema = sync.OnceValues(func() (*change.Schema, error) { return change.NewSchema(a.shardMap, shard) })
	primary := a.describeServer(state.FormatPrimaryAddress(group), group.GetAgentHost(), false)
	a.config, a.digestStore = primary.Config, &verify.Store{LazyConn: postgres.LazyConn{Config: primary.Config}}
	a.servers = bulkread.NewShard(bulkread.Options{
		Primary: primary, ListStandbys: a.listStandbys, SynchronousStandbyCount: group.CountSynchronousStandbys(),
		GetMaxSnapshotAge: func() time.Duration { return m.getThrottle().MaxSnapshotAge }, Logger: a.logger,
	})
	return a
}

func (a *shardAccess) close() {
	// A statement of another agent's call can wait for standbys that a deposed primary no longer has.
	go a.servers.Close()
	go a.digestStore.Close(context.Background())
}

func (a *shardAccess) buildTCPConfig(address string) *pgx.ConnConfig {
	config := shardconn.BuildGroupConnector(a.mover.Connector, a.shardMap, a.group).BuildConfig(address, a.shardMap.Database)
	if a.group.Attachment != nil {
		config.RuntimeParams["application_name"] = termNamePrefix + strconv.FormatInt(a.term, 10)
	}
	return config
}

// describeServer uses the Unix socket of a managed instance on this host.
func (a *shardAccess) describeServer(address, host string, isStandby bool) bulkread.Server {
	config := a.buildTCPConfig(address)
	if a.group.Attachment == nil && host == a.mover.Host {
		postgres.UseLocalSocket(config)
	}
	return bulkread.Server{Address: address, Host: host, Config: config, IsStandby: isStandby}
}

// listStandbys starts after the primary, which spreads the scans as the primaries are. It returns none while the shard serves no range.
func (a *shardAccess) listStandbys() (standbys []bulkread.Server) {
	state := a.mover.Shuffle.View.GetState()
	group, move := state.Groups[a.shard], state.Map.Move
	if group == nil || group.Term != a.term || move == nil || move.GetOwnedRanges(a.shard).CountRanges() == 0 {
		return nil
	}
	for _, address := range state.ListServerAddresses(group)[1:] {
		standbys = append(standbys, a.describeServer(address, cmp.Or(state.FindServerHost(group, address), a.mover.Host), true))
	}
	return standbys
}

// createVerifier fails unless the verification with id is running.
func (a *shardAccess) createVerifier(ctx context.Context, id int64) (*verify.Verifier, error) {
	m := a.mover
	state, err := m.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map.Epoch >= id })
	if err != nil {
		return nil, err
	}
	running := state.Map.GetVerification()
	if running == nil || running.ID != id || running.SchemaVersion > a.shardMap.SchemaVersion {
		return nil, fmt.Errorf("verification %d is not running", id)
	}
	schema, err := a.getSchema()
	return &verify.Verifier{
		Verification: running, Schema: schema, OwnedRanges: state.Map.Move.GetOwnedRanges(a.shard),
		Store: a.digestStore, Servers: a.servers, Shuffle: m.Shuffle, Budget: m.digestBudget, WaitForBytes: a.waitForScan,
	}, err
}
