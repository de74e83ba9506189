package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A standby that starts from a checkpoint during which a transaction had over 64 subtransactions accepts no connection
// until a primary logs a later snapshot. If every replica restarts like that, they must vote and promote without SQL.

// consistentMessage is logged when the data files are usable, with or without a snapshot.
const consistentMessage = "consistent recovery state reached"

func (s *supervisor) getLogPath() string {
	return filepath.Join(s.instance.Directory, postgres.LogFileName)
}

// measureLog returns 0 if there is no log.
func (s *supervisor) measureLog() int64 {
	information, err := os.Stat(s.getLogPath())
	if err != nil {
		return 0
	}
	return information.Size()
}

// hasLoggedConsistency returns false if it cannot tell.
func (s *supervisor) hasLoggedConsistency() bool {
	if s.server.logOffset == nil {
		return false
	}
	file, err := os.Open(s.getLogPath())
	if err != nil {
		return false
	}
	defer file.Close()
	for lines := bufio.NewScanner(io.NewSectionReader(file, *s.server.logOffset, s.measureLog())); lines.Scan(); {
		// With log_error_verbosity = verbose, the SQLSTATE precedes the message.
		if strings.Contains(strings.Replace(lines.Text(), "LOG:  00000: ", "LOG:  ", 1), "LOG:  "+consistentMessage) {
			return true
		}
	}
	return false
}

// readPositionWithoutSQL is stopReceiving for a standby that lacks a snapshot. It reads the position that a clean shutdown records.
// Only the third does that reliably: the first can precede the end of the replay, and the second can create a restart point instead.
func (d *detacher) readPositionWithoutSQL(ctx context.Context, group *shardmap.Group) (vote shardmap.Vote, err error) {
	d.logger.Info("restarting the standby to find the end of its WAL, because it has no snapshot for connections")
	for range 3 {
		d.fetcher.stopReceiver()
		if err := errors.Join(d.supervisor.stopServer(ctx), ctx.Err()); err != nil {
			return vote, err
		}
		end, err := d.files.getDataDirectory().ReadShutdownPoint()
		if err != nil {
			return vote, err
		}
		vote = shardmap.Vote{Position: shardmap.WALPosition(end), ReceivedLSN: end.LSN}
		if err := d.supervisor.startStandby(group, ""); err != nil {
			return vote, err
		}
		if err := d.waitForStandby(ctx, func() error { return nil }); err != nil {
			return vote, err
		}
		if !d.supervisor.server.lacksSnapshot {
			return d.stopReceiving(ctx, group)
		}
	}
	return vote, nil
}

// promoteWithoutSQL does what pg_ctl promote does, and returns when the instance accepts connections.
func (s *supervisor) promoteWithoutSQL(ctx context.Context) error {
	if err := s.instance.WriteDataFile("promote", ""); err != nil {
		return fmt.Errorf("request the promotion: %w", err)
	}
	s.server.postmaster.Signal(syscall.SIGUSR1)
	s.server.lacksSnapshot = false
	return s.waitUntilAccepting(ctx)
}
