package shardmap

import (
	"fmt"
	"slices"
)

// CheckShardName fails if the attached server that was reached as shard is another shard of m, as after a change of its address.
// queryValue returns the text of the only value of a query on that server. m may be nil.
//
// The system identifier would not do: copies of one server share it, and pg_upgrade changes it.
// A name outside m is accepted, because a new shard can have one from an earlier move.
func (m *Map) CheckShardName(shard string, queryValue func(sql string) (string, error)) error {
	if m == nil {
		return nil
	}
	functionCount, err := queryValue(`SELECT pg_catalog.count(*) FROM pg_catalog.pg_proc, pg_catalog.pg_namespace AS own
		WHERE pg_catalog.oideq(pronamespace, own.oid) AND pg_catalog.nameeq(nspname, 'pgrekey') AND pg_catalog.nameeq(proname, 'get_shard_name')`)
	if err != nil || functionCount == "0" {
		return err
	}
	storedName, err := queryValue("SELECT pgrekey.get_shard_name()")
	if err == nil && storedName != shard && slices.Contains(m.ListShards(), storedName) {
		return fmt.Errorf("the address of shard %s reaches shard %s; give each server its former address", shard, storedName)
	}
	return err
}
