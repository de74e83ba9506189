package shardmap

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// The address of an attached shard can come to reach any other server. The system identifier does not show that: copies of one
// server share it, and pg_upgrade changes it. So the installation of the fence stores Map.ClusterID and the shard's name in the database.

// serverEvidenceQuery returns whether the database has a stored identity, a fence and a readable copy of the map, as three digits.
const serverEvidenceQuery = `SELECT pg_catalog.concat(pg_catalog.num_nonnulls(pg_catalog.to_regclass('pgrekey.shard_identity')),
	pg_catalog.num_nonnulls(pg_catalog.to_regclass('pgrekey.shard_state')),
	CASE WHEN pg_catalog.has_table_privilege(map_copy, 'SELECT') AND NOT pg_catalog.row_security_active(map_copy) THEN 1 ELSE 0 END)
	FROM CAST(pg_catalog.to_regclass('pgrekey.map_copy') AS pg_catalog.oid) AS map_copy`

// ValueQuerier returns the text of the only value of a query on one server.
type ValueQuerier func(sql string) (string, error)

// CheckShardIdentity fails unless the server of queryValue has the database of group, which is attached.
// It accepts every server if m is nil or has no ClusterID yet, as while the operator's DSNs are inspected.
func (m *Map) CheckShardIdentity(group *Group, queryValue ValueQuerier) error {
	if m == nil || m.ClusterID == "" && !m.NeedsUpgrade() {
		return nil
	}
	evidence, err := queryValue(serverEvidenceQuery)
	if err != nil {
		return err
	}
	if hasIdentity, hasFence, hasMapCopy := evidence[0] == '1', evidence[1] == '1', evidence[2] == '1'; !hasIdentity {
		return m.checkServerWithoutIdentity(group, hasFence, hasMapCopy, queryValue)
	}
	identity, err := queryValue("SELECT pg_catalog.concat(cluster_id, ' ', shard) FROM pgrekey.shard_identity")
	if err != nil {
		return err
	}
	switch clusterID, shard, _ := strings.Cut(identity, " "); {
	case slices.Contains(m.FormerClusterIDs, clusterID):
		if m.IsDetached {
			return checkSystemID(group, queryValue)
		}
		// The key function or the tables can have changed, so only the checks of another attachment make it safe to serve.
		return fmt.Errorf("the server of shard %s has the data of shard %s from before the last `pgrekey cluster attach`; "+
			"restore a later backup, or run `pgrekey cluster detach` and attach the shards again", group.Name, shard)
	case clusterID != m.ClusterID && !m.NeedsUpgrade():
		return newAddressError(group, "shard "+shard+" of another cluster")
	case shard != group.Name:
		return newAddressError(group, "shard "+shard)
	}
	return nil
}

// checkServerWithoutIdentity accepts the recorded server if it has an earlier format, or if the shard needs no fence yet or any more.
func (m *Map) checkServerWithoutIdentity(group *Group, hasFence, hasMapCopy bool, queryValue ValueQuerier) error {
	if !hasFence && m.requiresFence(group.Name) {
		return newAddressError(group, "a database without the schema pgrekey")
	}
	if hasMapCopy {
		switch shard, err := queryValue("SELECT shard FROM pgrekey.map_copy"); {
		case err != nil:
			return err
		case shard != "" && shard != group.Name:
			return newAddressError(group, "shard "+shard)
		case shard == group.Name && m.NeedsUpgrade(): // Earlier releases followed a pg_upgrade without recording its system identifier.
			return nil
		}
	}
	return checkSystemID(group, queryValue)
}

func checkSystemID(group *Group, queryValue ValueQuerier) error {
	systemID, err := queryValue("SELECT system_identifier FROM pg_catalog.pg_control_system()")
	if err == nil && systemID != group.Attachment.SystemID {
		return newAddressError(group, fmt.Sprintf("a server with system identifier %s instead of %s", systemID, group.Attachment.SystemID))
	}
	return err
}

func (m *Map) requiresFence(shard string) bool {
	return !m.IsDetached && (m.GetServingLayout().HasShard(shard) || m.Move.IsFencedByRange() && m.Move.Target.HasShard(shard))
}

func newAddressError(group *Group, reached string) error {
	return fmt.Errorf("the address of shard %s reaches %s; give each server its former address", group.Name, reached)
}

// DeriveClusterID returns the Map.ClusterID for a map of an earlier format.
// Every attempt of the upgrade stores it on the shards, so it is random only if no shard is attached.
func (s *State) DeriveClusterID() string {
	for _, shard := range s.Map.ListShards() {
		if group := s.Groups[shard]; group != nil && group.Attachment != nil {
			sum := sha256.Sum256(fmt.Append(nil, group.Attachment.SystemID, group.Attachment.Addresses))
			return fmt.Sprintf("%X", sum[:16])
		}
	}
	return rand.Text()
}
