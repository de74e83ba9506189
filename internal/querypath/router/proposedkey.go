package router

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A row that takes its ON CONFLICT action is never inserted, so its other constraints do not count. On the shard of its own key
// it is inserted, and can violate one before it is reported. The router then searches for the statement's keys before the next attempt.

// requestProposedSearch reports whether err can be such a violation, and no search has ruled that out yet.
func (c *keyCheck) requestProposedSearch(e *execution, err error) bool {
	code := pgwire.GetCode(err)
	isViolation := code == codeUniqueViolation || code == codeForeignKeyViolation || code == codeExclusionViolation
	if !isViolation || !c.isActive || c.hasSearchedProposed || e.computeRoute != nil ||
		!e.portal.statement.plan.HasArbitratedKey() || !canUndoStatement(e) {
		return false
	}
	c.needsProposedSearch, c.hasSearchedProposed = true, true
	return true
}

// redirectProposedRows adds a redirect for each row of the request whose arbitrated key is on some shard.
func (x *executor) redirectProposedRows(e *execution, plan *sqlroute.Plan, request sqlroute.Request) error {
	var proposed []sqlroute.ProposedKey
	request.Redirects, request.ProposedKeys = sqlroute.Redirects{}, &proposed
	if err := x.lookups.routeWithLookups(e, plan, &request); err != nil {
		return err
	}
	e.participants = e.participantArray[:0]
	search := newKeySearch(x.shards, e)
	search.omitsWait = true
	var allReports []*indexReports
	var partitionKeys []sqlroute.ProposedKey
	resolvedTimes := map[[2]string]string{}
	for _, key := range proposed {
		if err := x.resolveLocalTimes(search.shardMap, &key, resolvedTimes); err != nil {
			return err
		}
		partitionKeys = append(partitionKeys, key.ListPartitionKeys(search.shardMap.Tables)...)
	}
	for _, key := range partitionKeys {
		if !search.shardMap.NeedsKeyCheck(key.Table, key.Index) ||
			plan.GetDuplicateHandling(key.Table.ComputeKeyID(key.Index), true) != sqlroute.DuplicateIsArbitrated {
			continue
		}
		keyJSON, _ := json.Marshal(key.Values)         // Strings always encode.
		hash := strconv.FormatInt(int64(key.Hash), 10) //nolint:gosec // Two's complement.
		allReports = appendKeyReport(allReports, indexName{key.Table.Schema, key.Table.Name, key.Index.Name},
			keyReport{operation: "INSERT", keyJSON: string(keyJSON), hash: hash})
	}
	duplicates, err := search.findDuplicates(allReports)
	if err != nil {
		return err
	}
	e.keys.addRedirects(duplicates)
	e.keys.needsProposedSearch = false
	// A conflicting row on the only target of the statement moves no row.
	return checkRedirects(plan, slices.DeleteFunc(duplicates, func(duplicate duplicateKey) bool {
		return len(e.route.Targets) == 1 && e.route.Targets[0].Shard == duplicate.holder.Shard
	}))
}

// resolveLocalTimes gives the times of key a text that every session reads alike, if the transaction has changed a setting.
// A shard outside the transaction is searched with its initial settings. resolvedTimes has earlier results by type and text.
func (x *executor) resolveLocalTimes(shardMap *shardmap.Map, key *sqlroute.ProposedKey, resolvedTimes map[[2]string]string) (err error) {
	if x.transaction.Initial.SettingsSQL == x.transaction.Effective.SettingsSQL {
		return nil
	}
	for index, timeType := range key.LocalTimeTypes {
		input := [2]string{string(timeType), key.Values[index]}
		if resolvedTimes[input] == "" {
			sql := "SELECT pgrekey.format_value(" + sqltext.QuoteLiteral(key.Values[index]) + "::pg_catalog." + string(timeType) + ")"
			if resolvedTimes[input], err = x.shards.queryAnyShard(shardMap, sql); err != nil {
				return err
			}
		}
		key.Values[index] = resolvedTimes[input]
	}
	return nil
}

// appendKeyReport adds key to the element of allReports for the index called name.
func appendKeyReport(allReports []*indexReports, name indexName, key keyReport) []*indexReports {
	index := slices.IndexFunc(allReports, func(reports *indexReports) bool { return reports.name == name })
	if index < 0 {
		index, allReports = len(allReports), append(allReports, &indexReports{name: name})
	}
	allReports[index].keys = append(allReports[index].keys, key)
	return allReports
}
