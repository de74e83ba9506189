package router

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// A statement on several shards must see a moving row exactly once. fence/rowmove.sql explains the tags.
// A read reports them in its snapshot. A statement that locks rows also sees later commits, so it reports them before and after.

var errRowMoving = &transientError{cause: errors.New("a row moved between two shards while the statement ran; if no shard key is being updated, " +
	"a shard has lost commits, and the administrator must empty pgrekey.row_move on every shard")}

// rowMoveReports has the texts of one batch. They are empty on a shard that has never had a row move.
type rowMoveReports struct{ before, during, after string }

// store reports whether message is a report.
func (r *rowMoveReports) store(message pgwire.Message) bool {
	switch pgwire.FindNoticeField(message, pgwire.FieldCode) {
	case fence.CodeRowMovesBefore:
		r.before = pgwire.FindNoticeField(message, pgwire.FieldMessage)
	case fence.CodeRowMovesDuring:
		r.during = pgwire.FindNoticeField(message, pgwire.FieldMessage)
	case fence.CodeRowMovesAfter:
		r.after = pgwire.FindNoticeField(message, pgwire.FieldMessage)
	default:
		return false
	}
	return true
}

// queueReportBefore also precedes a repeated read, to tell a shard without tags from one whose plan skipped the report.
func (s *session) queueReportBefore(e *execution, p *participant) {
	if s.route.CanMissMovingRow && (e.takesLock && !p.commitsWrite || !e.takesLock && e.wasHeld) {
		p.queueCommand(fence.ReportRowMovesBefore)
	}
}

func (s *session) queueReportAfter(e *execution, p *participant) {
	switch {
	case !s.route.CanMissMovingRow || !e.takesLock:
	case p.commitsWrite:
		p.queueCommand(fence.RefuseRowMoves)
	default:
		p.queueCommand(fence.ReportRowMovesAfter)
	}
}

// finishRouting prepares the execution for what its route requires.
func (s *session) finishRouting(e *execution) error {
	if s.route.WritesReferenceTable {
		return admitReferenceWrite(e)
	}
	if s.route.CanMissMovingRow && e.getKind() != sqlroute.KindRead && len(s.route.Targets) == 1 && (e.wasHeld || s.router.hasSeenRowMoves.Load()) {
		e.deferCommit() // The commit must follow checkRowMoves.
	}
	return nil
}

// checkRowMoves requires that every participant of a read has begun its reply, and that of any other statement has ended it.
func (s *session) checkRowMoves(e *execution) error {
	if !s.route.CanMissMovingRow || !slices.ContainsFunc(e.participants, func(p *participant) bool { return p.rowMoveReports != rowMoveReports{} }) {
		return nil
	}
	s.router.hasSeenRowMoves.Store(true)
	if tx := &s.transaction; tx.pinned != nil && tx.keepsSnapshot() {
		return nil // Its one shard answers from an earlier snapshot.
	}
	if err := s.repeatLookupsAfterRowMove(e); err != nil {
		return err
	}
	// reports has, by shard, its tags by peer in each snapshot that counts.
	reports := map[string][]map[string]string{}
	for _, p := range e.participants {
		if texts := p.rowMoveReports; e.getKind() != sqlroute.KindRead {
			reports[p.shard] = []map[string]string{parseTags(texts.before), parseTags(texts.after)}
		} else if texts.during != "" || texts.before == "" {
			reports[p.shard] = []map[string]string{parseTags(texts.during)}
		}
	}
	for shard, snapshots := range reports {
		for _, tags := range snapshots {
			for peer, tag := range tags {
				isPeerRuledOutByOlderMap := reports[peer] == nil && parseTagEpoch(tag) > e.shardMap.Epoch
				if isPeerRuledOutByOlderMap || slices.ContainsFunc(reports[peer], func(peerTags map[string]string) bool { return peerTags[shard] != tag }) {
					return errRowMoving
				}
			}
		}
	}
	return nil
}

func parseTags(report string) map[string]string {
	tags := map[string]string{}
	for pair := range slices.Chunk(strings.Fields(report), 2) {
		tags[pair[0]] = pair[len(pair)-1]
	}
	return tags
}

// parseTagEpoch returns the map epoch of the latest row move that tag includes.
func parseTagEpoch(tag string) int64 {
	_, text, _ := strings.Cut(tag, "@")
	epoch, _ := strconv.ParseInt(text, 10, 64) // The shard formats it from a bigint.
	return epoch
}
