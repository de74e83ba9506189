package router

import (
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const codeUniqueViolation, codeExclusionViolation = "23505", "23P01"

// classifyConflict makes a statement's first conflict in an index transient while shards mix owned and follower rows.
//
// The fence makes a writer wait for the streams if it conflicts with a follower row, whose owner may have deleted it.
// But only the index sees a row that the stream has not committed yet. In the second attempt the fence sees it too.
func (s *session) classifyConflict(e *execution, err error) error {
	code, move, pinned := pgwire.GetCode(err), e.shardMap.Move, s.transaction.pinned
	isConflict := code == codeUniqueViolation || code == codeExclusionViolation
	isRepeatable := !e.isStreamed && (pinned == nil || pinned.hasRetrySavepoint)
	if !isConflict || !isRepeatable || e.hasConflicted || move == nil || move.Phase != shardmap.PhaseStreaming {
		return err
	}
	e.hasConflicted = true
	return &transientError{cause: err}
}
