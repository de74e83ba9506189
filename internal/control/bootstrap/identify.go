package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/mapcopy"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// headerTimeout ends the wait for a silent shard, which may be a retired one.
const headerTimeout = 5 * time.Second

// identifyShards returns the newest copy of the map, and stored with the attached groups and the settings of that copy.
func (r *restoration) identifyShards(ctx context.Context, stored *shardmap.State) (*maprestore.Copy, *shardmap.State, error) {
	candidates := &shardmap.State{Groups: maps.Clone(stored.Groups), Hosts: stored.Hosts}
	for _, group := range r.serverGroups {
		candidates.Groups[group.Name] = group
	}
	primaries := r.openPrimaries(candidates, cmp.Or(stored.Settings, &shardmap.Settings{Database: r.servers.Database}).Database)
	headers, unreadErr := readHeaders(ctx, primaries)
	newest, err := readNewestCopy(ctx, primaries, headers)
	if err != nil {
		return nil, nil, cmp.Or(unreadErr, err)
	}
	state := &shardmap.State{Groups: maps.Clone(stored.Groups), Hosts: stored.Hosts, Settings: &newest.Settings}
	for _, group := range r.serverGroups {
		err = cmp.Or(err, addAttachedGroup(state, newest, group, headers[group.Name].Shard))
	}
	if err == nil && unreadErr == nil {
		newest, err = r.abortMoveToLostTargets(ctx, state, newest)
	}
	if err = cmp.Or(err, checkNoShardIsMissing(state, newest)); err != nil {
		return nil, nil, cmp.Or(unreadErr, err) // A shard that was not read can have a newer copy.
	}
	return newest, state, nil
}

// readHeaders returns the header of each group that answers, and the errors of the others.
func readHeaders(ctx context.Context, primaries *shardconn.Primaries) (headers map[string]mapcopy.Header, err error) {
	ctx, cancel := context.WithTimeout(ctx, headerTimeout)
	defer cancel()
	var mutex sync.Mutex
	headers = map[string]mapcopy.Header{}
	shards := slices.Sorted(maps.Keys(primaries.View.GetState().Groups))
	err = primaries.RunOnAllShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		header, err := mapcopy.ReadHeader(ctx, conn)
		mutex.Lock()
		defer mutex.Unlock()
		headers[shard] = header
		return err
	})
	return headers, err
}

func readNewestCopy(ctx context.Context, primaries *shardconn.Primaries, headers map[string]mapcopy.Header) (*maprestore.Copy, error) {
	var newestShard string
	for shard, header := range headers {
		if header.Version > headers[newestShard].Version {
			newestShard = shard
		}
	}
	if newestShard == "" {
		return nil, refuseRestore("no shard has a stored map, and the existing key function is not named",
			"list attached shards to `pgrekey cluster attach`; for new ones add `key` and `function`, or pass --key and --function")
	}
	var newest *maprestore.Copy
	err := primaries.RunOnShard(ctx, newestShard, func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
		newest, err = mapcopy.ReadCopy(ctx, conn)
		return err
	})
	return newest, err
}

// addAttachedGroup adds inspected to state under its name. storedName is empty for a target that has no copy yet.
func addAttachedGroup(state *shardmap.State, newest *maprestore.Copy, inspected *shardmap.Group, storedName string) error {
	shard, addresses := cmp.Or(storedName, newest.FindShard(inspected.Attachment)), inspected.Attachment.Addresses
	if _, isKnown := newest.Groups[shard]; !isKnown {
		return refuseRestore(fmt.Sprintf("servers %v have no shard of this cluster", addresses), "omit their DSN")
	}
	group, err := newest.RestoreAttachedGroup(shard, *inspected)
	if err != nil {
		return refuseRestore(err.Error(), "correct the DSN")
	}
	for _, other := range state.Groups {
		if other.Attachment == nil && other.LayoutID == group.LayoutID {
			return refuseRestore(fmt.Sprintf("servers %v have shard %s, but agents run %s of the same layout", addresses, shard, other.Name),
				"omit their DSN")
		} else if other.Name == shard {
			return refuseRestore(fmt.Sprintf("servers %v and %v both have shard %s", other.Attachment.Addresses, addresses, shard),
				"list only the servers that the cluster used")
		}
	}
	state.Groups[shard] = group
	return nil
}

func checkNoShardIsMissing(state *shardmap.State, newest *maprestore.Copy) error {
	missing := newest.ListMissingShards(state.Groups)
	if len(missing) == 0 {
		return nil
	}
	for index, shard := range missing {
		if addresses := newest.Groups[shard].Addresses; len(addresses) > 0 {
			missing[index] += " (attached at " + strings.Join(addresses, ",") + ")"
		}
	}
	return refuseRestore("these shards of the stored map are missing: "+strings.Join(missing, ", "),
		"give `pgrekey cluster attach` the DSN of each attached one; a managed one needs the disks of half of its hosts, or a recovered backup")
}

// hasMapCopy reports whether one of servers has a copy of a map. It ignores errors, which attach.Inspector reports.
func (s *Session) hasMapCopy(ctx context.Context, servers *shardmap.ServerSet) bool {
	state := &shardmap.State{Groups: map[string]*shardmap.Group{}}
	for _, attachment := range servers.Attachments {
		for index, address := range attachment.Addresses { // A standby has the copy too.
			state.Groups[address] = &shardmap.Group{Name: address, Attachment: &attachment, PrimaryIndex: index}
		}
	}
	headers, _ := readHeaders(ctx, s.openPrimaries(state, servers.Database))
	return slices.ContainsFunc(slices.Collect(maps.Values(headers)), func(header mapcopy.Header) bool { return header.Version > 0 })
}

// restoreMap is Session.Restore with the attached shards of the request, in any order.
func (a *attachment) restoreMap(ctx context.Context, stored *shardmap.State) (warnings []string, err error) {
	r := &restoration{Session: a.Session, servers: *a.request.Servers}
	// No layout has the ID 0, so the provisional names are unused.
	if r.serverGroups, err = a.inspector.CreateGroups(ctx, stored, 0, r.servers.Attachments, r.servers.Roles); err != nil {
		return nil, err
	}
	if isMonitored, err := a.inspector.IsMonitored(ctx, r.serverGroups[0]); err != nil || isMonitored {
		return nil, cmp.Or(err, errors.New("the controllers of another running cluster use these shards; stop or detach that cluster first"))
	}
	if err := r.restoreState(ctx); err != nil {
		return nil, err
	}
	if a.request.Rule.Function != "" {
		r.warnings = append(r.warnings, "the map was restored from the shards, so the key, the function and the tables are as before; "+
			"to change them, run `pgrekey cluster detach` and attach again")
	}
	return r.warnings, nil
}
