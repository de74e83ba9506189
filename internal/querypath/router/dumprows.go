package router

import (
	"cmp"
	"encoding/json"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// pg_dump reads rows as an ordinary session does, in a second transaction with a snapshot of all owners. Its table locks on the
// connection of dump.go keep migrations from changing those tables meanwhile.

const (
	beginDumpSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"
	// dumpSettingsSQL omits the setting that forbids views, of which the fence has some.
	dumpSettingsSQL = `SELECT pg_catalog.jsonb_agg(pg_catalog.jsonb_build_object('Name', lower(name), 'Value', pg_catalog.current_setting(name)))
		FROM (SELECT name FROM pg_catalog.pg_settings WHERE source = 'session' AND name <> 'restrict_nonsystem_relation_kind'
				AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable') AND name NOT LIKE 'pgrekey.%'
			UNION ALL SELECT 'role') AS changed`
	// sequencePositionsSQL returns a sequencePosition for each sequence that the role can read, by its qualified name.
	sequencePositionsSQL = `SELECT coalesce(pg_catalog.jsonb_object_agg((pg_catalog.pg_identify_object(1259, seqrelid, 0)).identity,
			pg_catalog.jsonb_build_object('last_value', last_value, 'is_called', is_called, 'is_descending', seqincrement < 0)), '{}')
		FROM (SELECT seqrelid, seqincrement FROM pg_catalog.pg_sequence JOIN pg_catalog.pg_class ON oid = seqrelid
			WHERE relpersistence <> 't' AND pg_catalog.has_sequence_privilege(seqrelid, 'SELECT')
				AND pg_catalog.has_schema_privilege(relnamespace, 'USAGE') OFFSET 0) AS readable, pgrekey.read_sequence(seqrelid)`
)

type sequencePosition struct {
	LastValue    int64 `json:"last_value"`
	IsCalled     bool  `json:"is_called"`
	IsDescending bool  `json:"is_descending"`
}

func (p sequencePosition) isAfter(other sequencePosition) bool {
	if p.LastValue == other.LastValue {
		return p.IsCalled && !other.IsCalled
	}
	return (p.LastValue > other.LastValue) != p.IsDescending
}

// runDumpStatements runs the statements of one simple query of pg_dump.
func (s *session) runDumpStatements(texts []string) error {
	for _, text := range texts {
		statement, err := s.router.planner.RewriteDumpStatement(text)
		if err == nil && s.dump.participant == nil {
			err = s.shards.runWithRetry(s.dump.connectToShard)
		}
		if err == nil && (statement.ReadsRows || statement.ReadsSequences) {
			err = s.beginDumpTransaction()
		}
		switch {
		case err != nil:
		case statement.ReadsRows:
			err = s.runSimpleStatement(text, false)
		case statement.EndsTransaction:
			s.control.rollBackTransaction()
			fallthrough
		default:
			err = s.dump.runStatement(statement)
		}
		if err != nil {
			return refuseRetry(err)
		}
	}
	return nil
}

// beginDumpTransaction takes the snapshot with the settings that pg_dump has chosen, and then reads the sequences, unless that is done.
func (s *session) beginDumpTransaction() error {
	if s.transaction.IsExplicit {
		return nil
	}
	var settings []sqlroute.Setting
	encoded, err := s.dump.participant.queryText(dumpSettingsSQL)
	if err = cmp.Or(err, json.Unmarshal([]byte(encoded), &settings)); err != nil {
		return err
	}
	begin, err := s.preparer.createSimpleStatement(beginDumpSQL)
	if err == nil {
		err = s.control.beginTransaction(begin)
	}
	if err == nil {
		err = s.settings.changeSettings(settings)
	}
	if err == nil {
		err = s.dispatcher.executor.openCommonSnapshot()
	}
	if err == nil {
		err = s.dump.checkSchemaVersions(s.transaction.Pinned)
	}
	if err == nil {
		s.dump.sequencePositions, err = readSequencePositions(s.transaction.Pinned)
	}
	return err
}

// readSequencePositions returns the JSON of the last position of each sequence on any of participants.
func readSequencePositions(participants []*participant) ([]byte, error) {
	lastPositions := map[string]sequencePosition{}
	for _, p := range participants {
		var positions map[string]sequencePosition
		encoded, err := p.queryText(sequencePositionsSQL)
		if err = cmp.Or(err, json.Unmarshal([]byte(encoded), &positions)); err != nil {
			return nil, err
		}
		for name, position := range positions {
			if last, isListed := lastPositions[name]; !isListed || position.isAfter(last) {
				lastPositions[name] = position
			}
		}
	}
	return json.Marshal(lastPositions)
}
