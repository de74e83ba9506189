package txn_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

var settingAbbreviations = strings.NewReplacer("SELECT pg_catalog.set_config(E'", "", "', E'", "=", "', true);", "")

type shardName string

func (s shardName) GetShard() string { return string(s) }

// scenario implements txn.Shards, and records the events of each step. Every command fails on the shard "failing".
type scenario struct {
	state  txn.State[shardName]
	events []string
}

func (s *scenario) recordEvent(format string, arguments ...any) {
	s.events = append(s.events, strings.ReplaceAll(fmt.Sprintf(format, arguments...), "pgrekey_client_", "#"))
}
func (s *scenario) SendCommand(p shardName, sql string) { s.recordEvent("%s: %s", p, sql) }
func (s *scenario) ForgetRangeLocks(p shardName)        { s.recordEvent("unlock %s", p) }
func (s *scenario) ReleaseParticipant(p shardName)      { s.recordEvent("release %s", p) }

func (s *scenario) ReceiveResult(p shardName) error {
	if p == "failing" {
		return &sqlroute.Error{Code: "08006"}
	}
	return nil
}

func (s *scenario) runStatement(st txn.Statement, shards string) error {
	for shard := range strings.FieldsSeq(shards) {
		st.Targets = append(st.Targets, sqlroute.Target{Destination: shardmap.Destination{Shard: shard}})
	}
	st.IsLast = true
	mode, takesLock, err := s.state.SelectMode(st)
	if err != nil {
		return err
	}
	s.recordEvent("%s", []string{"autocommit", "read", "cursor", "join"}[mode])
	if takesLock {
		s.recordEvent("lock")
	}
	for _, target := range st.Targets {
		if mode == txn.ModeJoin && s.state.FindPinned(target.Shard) == "" {
			s.state.PinParticipant(shardName(target.Shard), &shardmap.Map{})
		}
	}
	return nil
}

func (s *scenario) runStep(step string) error {
	verb, operand, _ := strings.Cut(step, " ")
	tx, plan := &s.state, &sqlroute.Plan{SQL: step, Name: operand, Kind: sqlroute.KindBegin}
	if verb == "ROLLBACK_TO" {
		return tx.RollBackToSavepoint(s, plan, 0)
	}
	if err := tx.CheckAllowed(plan); err != nil {
		return err
	}
	switch verb {
	case "BEGIN":
		tx.IsExplicit, plan.IsolationLevel = true, operand
		return tx.SetModes(s, plan)
	case "SAVEPOINT":
		return tx.CreateSavepoint(s, plan)
	case "RELEASE":
		return tx.ReleaseSavepoint(s, plan)
	case "SET":
		name, value, _ := strings.Cut(operand, " ")
		return tx.ApplySettings(s, []sqlroute.Setting{{Name: name, Value: value}})
	case "replay":
		for _, command := range tx.Commands {
			s.recordEvent("%s", settingAbbreviations.Replace(command.SQL))
		}
		return nil
	}
	return s.runStatement(map[string]txn.Statement{
		"read": {Kind: sqlroute.KindRead}, "fetch": {Kind: sqlroute.KindRead, HasRowLimit: true},
		"write": {Kind: sqlroute.KindWrite}, "held_write": {Kind: sqlroute.KindWrite, WasHeld: true},
	}[verb], operand)
}

// Each step is "input -> expected events". The last event is the transaction status.
var scenarios = map[string][]string{
	"only a write on several shards needs a transaction": {
		"read a b -> autocommit, I", "write a -> autocommit, lock, I", "write a b -> join, lock, I",
	},
	"a savepoint needs an explicit transaction": {"SAVEPOINT x -> 25P01, I", "RELEASE x -> 25P01, I"},
	"READ COMMITTED pins only for writes": {
		"BEGIN -> T", "read a -> read, T", "fetch a -> cursor, T", "fetch a b -> read, T", "write b -> join, lock, T",
		"SAVEPOINT x -> b: SAVEPOINT #1, T",
	},
	"a snapshot stays on one shard": {
		"BEGIN repeatable read -> T", "read a -> join, lock, T", "read a -> join, T", "read b -> 0A000, release a, E", "read a -> 25P02, E",
	},
	"a snapshot refuses a fan-out":       {"BEGIN serializable -> T", "read a b -> 0A000, E"},
	"a second shard after a cut retries": {"BEGIN serializable -> T", "write a -> join, lock, T", "held_write b -> 40001, release a, E"},
	"ROLLBACK TO ends a failure and releases later participants": {
		"BEGIN -> T", "write a -> join, lock, T", "SAVEPOINT x -> a: SAVEPOINT #1, T", "write failing -> join, lock, T", "RELEASE y -> 3B001, E",
		"ROLLBACK_TO x -> unlock a, a: ROLLBACK TO #1, unlock failing, failing: ROLLBACK TO #1, release failing, T",
	},
	"a failed SAVEPOINT hides an earlier one with its name": {
		"BEGIN -> T", "write a -> join, lock, T", "SAVEPOINT x -> a: SAVEPOINT #1, T", "write failing -> join, lock, T",
		"SAVEPOINT x -> a: SAVEPOINT #2, failing: SAVEPOINT #2, 08006, E",
		"ROLLBACK_TO x -> unlock a, a: ROLLBACK TO #2, unlock failing, failing: ROLLBACK TO #2, 08006, E",
	},
	"ROLLBACK TO needs the shard of the snapshot": {
		"BEGIN serializable -> T", "SAVEPOINT x -> T", "read failing -> join, lock, T",
		"ROLLBACK_TO x -> unlock failing, failing: ROLLBACK TO #1, 08006, E",
	},
	"the replay has only the commands in effect": {
		"BEGIN -> T", "SET m 1 -> T", "SAVEPOINT x -> T", "SET m 2 -> T", "SET m 3 -> T", "replay -> m=1, SAVEPOINT #1, m=3, T",
		"ROLLBACK_TO x -> T", "replay -> m=1, SAVEPOINT #1, T", "SET m 4 -> T", "RELEASE x -> T",
		"SET n 1 -> T", "SET n 2 -> T", "replay -> m=4, n=2, T",
	},
	"the replay has a limit": slices.Concat(
		[]string{"BEGIN -> T"}, slices.Repeat([]string{"SAVEPOINT x -> T"}, 999), []string{"SAVEPOINT x -> 54000, E"}),
}

func TestState_FollowsScenarios(t *testing.T) {
	for name, steps := range scenarios {
		t.Run(name, func(t *testing.T) {
			s := &scenario{state: txn.NewState[shardName](&txn.Environment{IsolationLevel: "read committed"})}
			for _, step := range steps {
				input, expected, _ := strings.Cut(step, " -> ")
				s.events = nil
				if refusal, isFound := errors.AsType[*sqlroute.Error](s.runStep(input)); isFound {
					s.recordEvent("%s", refusal.Code)
					if s.state.IsExplicit {
						s.state.MarkFailed(s)
					}
				}
				s.recordEvent("%c", s.state.GetStatus())
				require.Equal(t, expected, strings.Join(s.events, ", "), input)
			}
		})
	}
}
