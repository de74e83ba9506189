package assumption

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

var errTooManyViolations = errors.New("the number of violations has reached MaxViolationCount")

// reportFunc receives a suspect, which has only Shards and Key.
type reportFunc func(suspect Violation) error

// scanner checks one constraint.
type scanner interface {
	// scanChunk reads at most one chunk of each shard, reports its suspects, and then advances current.
	// After an error it continues from current.
	scanChunk(ctx context.Context, current *position, report reportFunc) (isFinished bool, err error)
	// describeRows reads the primaries, and returns "" if they lack a row of suspect. isExact proves that both exist at once.
	describeRows(ctx context.Context, suspect Violation, isExact bool) (string, error)
}

// Checker advances a Progress under one state of the cluster. It is not safe for concurrent use.
type Checker struct {
	shards      *shardSet
	progress    *Progress
	constraints []Constraint
	scanners    map[Constraint]scanner
}

// NewChecker opens no connection. state.Map.Move must have a target, to which no range has moved.
func NewChecker(connector *postgres.Connector, state *shardmap.State, progress *Progress) *Checker {
	return &Checker{
		shards: newShardSet(connector, state), progress: progress,
		constraints: ListConstraints(state.Map), scanners: map[Constraint]scanner{},
	}
}

// Close closes the connections.
func (c *Checker) Close(ctx context.Context) { c.shards.closeConnections(ctx) }

// CanScan reports whether the pass is incomplete, and can record another violation.
func (c *Checker) CanScan() bool {
	return len(c.progress.Violations) < MaxViolationCount && len(c.progress.ListUnfinished(c.constraints)) > 0
}

// HasPassed reports whether a complete pass has found no violation.
func (c *Checker) HasPassed() bool { return !c.progress.HasHadViolation && !c.CanScan() }

// BuildSummary returns the counts and the violations.
func (c *Checker) BuildSummary() (summary shardmap.AssumptionCheck) {
	summary.ConstraintCount, summary.ScannedPrimaryCount = len(c.constraints), c.shards.countScannedPrimaries()
	summary.CheckedCount = len(c.constraints) - len(c.progress.ListUnfinished(c.constraints))
	if !c.CanScan() {
		summary.ScannedPrimaryCount = 0
	}
	for _, violation := range c.progress.Violations {
		summary.Violations = append(summary.Violations, violation.Description)
	}
	return summary
}

// RecheckViolations removes the violations that have been repaired.
func (c *Checker) RecheckViolations(ctx context.Context) (err error) {
	var remaining []Violation
	for _, violation := range c.progress.Violations {
		if violation.Description, err = c.describeViolation(ctx, violation, false); err != nil {
			return err
		}
		if violation.Description != "" {
			remaining = append(remaining, violation)
		}
	}
	c.progress.Violations = remaining
	return nil
}

// ScanChunk advances the pass by at most one chunk of each shard, and then pauses for their sake. CanScan must be true.
func (c *Checker) ScanChunk(ctx context.Context) error {
	progress, startTime := c.progress, time.Now()
	defer func() { progress.Duration += time.Since(startTime) }()
	if progress.Position == nil {
		progress.Position = &position{Constraint: progress.ListUnfinished(c.constraints)[0]}
	}
	switch isFinished, err := c.advancePosition(ctx, progress.Position); {
	case errors.Is(err, errTooManyViolations):
		return nil
	case err != nil:
		return fmt.Errorf("check %s: %w", progress.Position.Constraint, err)
	case isFinished:
		delete(c.scanners, progress.Position.Constraint)
		progress.finishScan()
		return nil
	}
	return c.shards.pauseAfterChunk(ctx, time.Since(startTime))
}

func (c *Checker) advancePosition(ctx context.Context, current *position) (isFinished bool, err error) {
	s, err := c.getScanner(ctx, current.Constraint)
	if s == nil {
		return true, err
	}
	return s.scanChunk(ctx, current, func(suspect Violation) (err error) {
		suspect.Constraint = current.Constraint
		suspect.Description, err = c.describeViolation(ctx, suspect, true)
		if suspect.Description != "" {
			c.progress.addViolation(suspect)
		}
		if len(c.progress.Violations) >= MaxViolationCount {
			return errTooManyViolations
		}
		return err
	})
}

func (c *Checker) describeViolation(ctx context.Context, suspect Violation, isExact bool) (string, error) {
	s, err := c.getScanner(ctx, suspect.Constraint)
	if s == nil {
		return "", err
	}
	rows, err := s.describeRows(ctx, suspect, isExact)
	if err != nil || rows == "" {
		return "", err
	}
	return fmt.Sprintf("%s: %s", suspect.Constraint, rows), nil
}

// getScanner returns nil if the table lacks constraint. A foreign key can belong to another branch
// of the partition tree. Otherwise DDL has bypassed the routers, which package drift refuses.
func (c *Checker) getScanner(ctx context.Context, constraint Constraint) (s scanner, err error) {
	if cached := c.scanners[constraint]; cached != nil {
		return cached, nil
	}
	err = c.shards.members[0].runScanQuery(ctx, func(ctx context.Context, tx pgx.Tx) (err error) {
		s, err = createScanner(ctx, tx, c.shards, constraint)
		return err
	})
	if err != nil {
		return nil, err
	}
	c.scanners[constraint] = s
	return s, nil
}

func createScanner(ctx context.Context, tx pgx.Tx, shards *shardSet, constraint Constraint) (scanner, error) {
	if constraint.Kind == KindForeignKey {
		return createForeignKeyScanner(ctx, tx, shards, constraint)
	}
	definition, err := readIndex(ctx, tx, constraint.Table, constraint.Name)
	if definition == nil {
		return nil, err
	}
	finder := newConflictFinder(shards, definition)
	if constraint.Kind == KindExclusion {
		return &exclusionScanner{conflictFinder: finder}, nil
	}
	return &uniqueScanner{conflictFinder: finder}, nil
}
