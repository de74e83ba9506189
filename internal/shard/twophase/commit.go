// Package twophase commits a transaction atomically on several shards, and resolves the ones that a crash leaves in doubt.
//
// The first participant is the coordinator. It is never prepared: its ordinary commit,
// which includes a row in pgrekey.commit_decision, is the decision. So the protocol needs no
// controller, and the decision is as durable as any write. See journal/decisions/two-phase-commit.md.
//
//  1. Record: the coordinator inserts the row and takes a lock, in its open transaction.
//  2. Prepare: every other participant runs PREPARE TRANSACTION.
//  3. Decide: the coordinator commits.
//  4. Finish: every other participant runs COMMIT PREPARED.
//
// Invariants:
//   - Step 1 precedes every PREPARE. So whoever finds a prepared transaction, and then
//     neither the lock nor the row on the coordinator, knows that it can never commit.
//   - A step counts only if the shard's standbys have it.
//   - The row is deleted only after every participant has durably committed.
package twophase

import (
	"crypto/rand"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// SchemaSQL creates the protocol's objects in the schema pgrekey.
//
//go:embed schema.sql
var SchemaSQL string

// namePrefix starts the name of every prepared transaction: pgrekey:ID:COORDINATOR:PARTICIPANT:MASK:LABEL.
// The participant keeps the names distinct where shards are databases of one server. The mask is the ShardMask of all its shards.
const namePrefix = "pgrekey:"

// ErrInDoubt means that the coordinator may or may not have committed. A Resolver finishes the transaction.
var ErrInDoubt = errors.New("the coordinator did not confirm its commit")

// recordDecisionSQL is step 1.
const recordDecisionSQL = "SELECT pgrekey.record_decision($1, $2, $3)"

// Statement is SQL with its parameters in text format.
type Statement struct {
	SQL       string
	Arguments []string
	// IsSingleUse is true if SQL does not recur, so that a connection should not keep it prepared.
	IsSingleUse bool
}

// Participant is a connection with an open transaction.
type Participant interface {
	GetShard() string
	// Send starts statements, and Receive returns their first error. A canceled wait for the standbys is an error.
	Send(statements ...Statement)
	Receive() error
}

// Transaction is one run of the protocol. Its methods are the steps.
type Transaction struct {
	// Secret authorizes the creation and the deletion of the decision.
	Secret string
	// Label ends the names of the prepared transactions. It may be set before Prepare.
	Label string
	// LastStatements has, by shard, a statement that ends step 1. It may be set before Prepare.
	LastStatements map[string]Statement
	// checks has the statements of AddChecks, by shard.
	checks map[string][]string
	// announcementSQL has the statements of AddAnnouncement, by shard.
	announcementSQL map[string][]string
	coordinator     Participant
	participants    []Participant
	id              string
	shardMask       ShardMask
}

// NewTransaction returns the transaction of at least two participants, of which the first is the coordinator.
func NewTransaction(participants []Participant) *Transaction {
	secret := rand.Text()
	digest := sha256.Sum256([]byte(secret))
	t := &Transaction{Secret: secret, coordinator: participants[0], participants: participants[1:], id: fmt.Sprintf("%x", digest[:16])}
	for _, participant := range participants {
		t.shardMask |= ComputeShardMask(participant.GetShard())
	}
	return t
}

// AddChecks makes shard run statements after the prologue of Prepare.
func (t *Transaction) AddChecks(shard string, statements []string) {
	if len(statements) == 0 {
		return
	}
	if t.checks == nil {
		t.checks = map[string][]string{}
	}
	t.checks[shard] = statements
}

func (t *Transaction) formatName(shard string) string {
	return sqltext.QuoteLiteral(t.formatRawName(shard))
}

func (t *Transaction) formatRawName(shard string) string {
	return fmt.Sprintf("%s%s:%s:%s:%016x:%s", namePrefix, t.id, t.coordinator.GetShard(), shard, t.shardMask, t.Label)
}

// FormatCommit returns the statement of step 4 for shard.
func (t *Transaction) FormatCommit(shard string) string {
	return "COMMIT PREPARED " + t.formatName(shard)
}

// Prepare runs steps 1 and 2. Every participant first runs prologue, which must check its deferred constraints.
// finishedSecrets belong to transactions of the same coordinator that every participant has committed.
// After an error the transaction cannot commit, and the caller must roll back or close the connections.
func (t *Transaction) Prepare(prologue []Statement, finishedSecrets []string) error {
	shards := make([]string, len(t.participants))
	for index, participant := range t.participants {
		shards[index] = participant.GetShard()
	}
	record := Statement{SQL: recordDecisionSQL, Arguments: []string{t.Secret, formatArray(shards), formatArray(finishedSecrets)}}
	listStatements := func(shard string) []Statement {
		statements := slices.Clip(prologue)
		for _, check := range t.checks[shard] {
			statements = append(statements, Statement{SQL: check})
		}
		for _, sql := range t.announcementSQL[shard] {
			statements = append(statements, Statement{SQL: sql, Arguments: []string{AnnouncementChannel, t.formatRawName("")}})
		}
		if last, isSet := t.LastStatements[shard]; isSet {
			return append(statements, last)
		}
		return statements
	}
	t.coordinator.Send(append([]Statement{record}, listStatements(t.coordinator.GetShard())...)...)
	_, err := runOnAll(t.participants, "", listStatements)
	if err := errors.Join(t.coordinator.Receive(), err); err != nil {
		return err
	}
	failpoint.Reach("twophase-recorded")
	if _, err := runOnAll(t.participants, "twophase-partly-prepared", func(shard string) []Statement {
		return []Statement{{SQL: "PREPARE TRANSACTION " + t.formatName(shard), IsSingleUse: true}}
	}); err != nil {
		t.Abort()
		return err
	}
	failpoint.Reach("twophase-prepared")
	return nil
}

// Abort replaces Decide. A Resolver rolls back the prepared transactions that it misses.
func (t *Transaction) Abort() {
	_, _ = runOnAll(t.participants, "", func(shard string) []Statement {
		return []Statement{{SQL: "ROLLBACK PREPARED " + t.formatName(shard), IsSingleUse: true}}
	})
}

// Decide runs step 3. Any error wraps ErrInDoubt.
func (t *Transaction) Decide() error {
	t.coordinator.Send(Statement{SQL: postgres.CommitGuard}, Statement{SQL: "COMMIT"})
	failpoint.Reach("twophase-deciding")
	if err := t.coordinator.Receive(); err != nil {
		return fmt.Errorf("%w: %w", ErrInDoubt, err)
	}
	failpoint.Reach("twophase-decided")
	return nil
}

// Finish runs step 4, and returns the shards that did not confirm it. Their part is not
// visible until the caller repeats FormatCommit there, or a Resolver does.
func (t *Transaction) Finish() (unfinishedShards []string) {
	unfinishedShards, _ = runOnAll(t.participants, "twophase-partly-finished", func(shard string) []Statement {
		return []Statement{{SQL: t.FormatCommit(shard), IsSingleUse: true}}
	})
	failpoint.Reach("twophase-finished")
	return unfinishedShards
}

// runOnAll sends to every participant before it reads a reply. It returns the first error.
func runOnAll(participants []Participant, failpointName string, formatStatements func(shard string) []Statement,
) (failedShards []string, firstErr error) {
	for _, participant := range participants {
		participant.Send(formatStatements(participant.GetShard())...)
		failpoint.Reach(failpointName)
	}
	for _, participant := range participants {
		if err := participant.Receive(); err != nil {
			if failedShards = append(failedShards, participant.GetShard()); firstErr == nil {
				firstErr = err
			}
		}
	}
	return failedShards, firstErr
}

// formatArray returns the text of a text[]. The elements are shard names or secrets, which need no quotes.
func formatArray(elements []string) string {
	return "{" + strings.Join(elements, ",") + "}"
}
