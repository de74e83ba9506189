package replica

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A standby that starts from a checkpoint during which a transaction had over 64 subtransactions accepts no connection
// until a primary logs a later snapshot. If every replica restarts like that, they must vote and promote without SQL.

// collectedLogListName is the file of the data directory in which logging_collector lists its log files.
const collectedLogListName = "current_logfiles"

// startingMessage is the first message of each postmaster.
const startingMessage = "starting PostgreSQL"

// consistentPattern matches the message that the data files are usable, with or without a snapshot, as text, CSV or JSON.
// With log_error_verbosity = verbose, the SQLSTATE precedes the text.
var consistentPattern = regexp.MustCompile(`(LOG:  (00000: )?|,LOG,00000,"|"message":")consistent recovery state reached`)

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

// findCollectedLog returns the path of the file to which the collector of this postmaster has written, or "".
// It ignores a file outside Instance.Directory: other instances can write to that, and no line names its instance.
func (s *supervisor) findCollectedLog() string {
	listPath := s.instance.GetDataPath(collectedLogListName)
	content, _ := os.ReadFile(listPath) // It is missing without the collector.
	line, _, _ := strings.Cut(string(content), "\n")
	_, path, isFound := strings.Cut(line, " ")
	if !isFound {
		return ""
	}
	if !filepath.IsAbs(path) {
		path = s.instance.GetDataPath() + "/" + path // filepath.Join would resolve ".." before symbolic links.
	}
	path, pathErr := filepath.EvalSymlinks(path)
	directory, directoryErr := filepath.EvalSymlinks(s.instance.Directory)
	if pathErr != nil || directoryErr != nil || !strings.HasPrefix(path, directory+"/") {
		return ""
	}
	logInformation, logErr := os.Stat(path) //nolint:gosec // The path is in the instance's directory.
	listInformation, listErr := os.Stat(listPath)
	if logErr != nil || listErr != nil || logInformation.ModTime().Before(listInformation.ModTime()) {
		return "" // The file can still end with the messages of an earlier postmaster.
	}
	return path
}

// hasLoggedConsistency returns false if it cannot tell.
func (s *supervisor) hasLoggedConsistency() (isConsistent bool) {
	if s.server.logOffset == nil {
		return false
	}
	path, offset := s.getLogPath(), *s.server.logOffset
	if collectedPath := s.findCollectedLog(); collectedPath != "" {
		path, offset = collectedPath, 0
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	for lines := bufio.NewReader(io.NewSectionReader(file, offset, math.MaxInt64-offset)); ; {
		line, _, err := lines.ReadLine()
		if err != nil {
			return isConsistent && errors.Is(err, io.EOF)
		}
		isConsistent = isConsistent && !bytes.Contains(line, []byte(startingMessage)) || consistentPattern.Match(line)
	}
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
