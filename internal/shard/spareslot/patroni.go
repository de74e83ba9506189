package spareslot

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	readFunction = "pg_read_file(text, bigint, bigint, boolean)"
	patroniQuery = `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name ^@ 'Patroni' AND backend_type = 'client backend'),
		has_function_privilege('` + readFunction + `', 'EXECUTE')`
	// ignoredSlotsQuery reads the copy of its dynamic configuration that Patroni keeps in the data directory.
	ignoredSlotsQuery = "SELECT pg_read_file('patroni.dynamic.json', 0, 16777216, true)::jsonb -> 'ignore_slots'"
)

// slotMatcher is an element of Patroni's ignore_slots. An empty field matches every slot.
type slotMatcher struct{ Name, Type, Database, Plugin string }

func (m slotMatcher) matchesAllSlotsOfMove(database string) bool {
	accepts := func(field, value string) bool { return field == "" || field == value }
	return m.Name == "" && accepts(m.Type, "logical") && accepts(m.Database, database) && accepts(m.Plugin, "pgoutput")
}

// CheckPatroni returns the settings that the Patroni of the primary of conn, if it has one, lacks to keep the slots of a move.
func CheckPatroni(ctx context.Context, conn *pgx.Conn, hasStandbys bool) (problems []refusal.Problem, err error) {
	var hasPatroni, canReadFile bool
	if err := conn.QueryRow(ctx, patroniQuery).Scan(&hasPatroni, &canReadFile); err != nil || !hasPatroni {
		return nil, err
	}
	var matchers []slotMatcher
	if canReadFile {
		if err := conn.QueryRow(ctx, ignoredSlotsQuery).Scan(&matchers); err != nil {
			return nil, fmt.Errorf("read ignore_slots in patroni.dynamic.json: %w", err)
		}
	}
	config := conn.Config()
	definition := fmt.Sprintf("{type: logical, database: %q, plugin: pgoutput}", config.Database)
	if !slices.ContainsFunc(matchers, func(m slotMatcher) bool { return m.matchesAllSlotsOfMove(config.Database) }) {
		problem := refusal.Problem{
			Reason: "Patroni drops an inactive slot that is not in its ignore_slots, and the shard would then be copied again",
			Remedy: "add `ignore_slots: [" + definition + "]` with `patronictl edit-config`",
		}
		if !canReadFile {
			problem.Remedy += fmt.Sprintf(", and let pgrekey read that setting: GRANT EXECUTE ON FUNCTION %s TO %s",
				readFunction, sqltext.QuoteIdentifier(config.User))
		}
		problems = append(problems, problem)
	}
	if !hasStandbys {
		return problems, nil
	}
	standbyProblems, err := checkPatroniStandbys(ctx, conn, definition)
	return append(problems, standbyProblems...), err
}

// checkPatroniStandbys reads the primary, because the dynamic configuration applies to every member.
func checkPatroniStandbys(ctx context.Context, conn *pgx.Conn, definition string) ([]refusal.Problem, error) {
	query, problem := "SELECT current_setting('hot_standby_feedback')::boolean", refusal.Problem{
		Reason: "hot_standby_feedback is off, so vacuum invalidates the standbys' slots, and a switchover would copy the shard again",
		Remedy: "run `patronictl edit-config --pg hot_standby_feedback=on`",
	}
	if postgres.GetMajorVersion(conn.PgConn()) < FirstStandbyDecodingVersion {
		query, problem = "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '"+Name+"')", refusal.Problem{
			Reason: "on PostgreSQL 15 only a permanent slot of Patroni survives a switchover, and without it the shard would be copied again",
			Remedy: "add `slots: {" + Name + ": " + definition + "}` with `patronictl edit-config`, and remove it after the move",
		}
	}
	var isConfigured bool
	if err := conn.QueryRow(ctx, query).Scan(&isConfigured); err != nil || isConfigured {
		return nil, err
	}
	return []refusal.Problem{problem}, nil
}
