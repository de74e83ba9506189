package failover_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const tickInterval = 50 * time.Millisecond

// scenario runs a script against a group of three whose primary is replica 0. The commands are:
//
//	answer I [primary|standby] LSN [growing|writing|syncing|replaying]
//	                                           replica I answers each probe from now on
//	replicas N                                 the group has N replicas, at most 5
//	silence I                                  replica I stops answering
//	refuse I                                   replica I refuses each probe from now on, because it is starting
//	rewind I begin|end                         replica I records the start or the end of its rewind
//	restored                                   an agent has found data that was recovered from the archive
//	unused                                     no client has written to the group
//	run DURATION                               time passes, with probes and decisions
//	suspend DURATION                           time passes without the controller running
//	crash                                      the primary's agent starts an election
//	vote I TIMELINE:LSN [caught-up|same-disk]  replica I votes; 0:0 is an empty disk
//	vote I TIMELINE:LSN foreign                replica I votes with data that was started by hand
//	vote I 0:0 rewinding                       replica I votes during a rewind
//	vote I TIMELINE:LSN received LSN caught-up [replaying]
//	                                           replica I votes with more WAL than it has replayed
//	fetch I J|none                             replica I must fetch the WAL of replica J
//	promoted                                   the winner is published
//	accept [refused]                           the operator accepts old disks
//	repair needed|unproven|none                the shard is closed after a loss, is closed after an unproven restart, or is open
//	expect TEXT                                the description of the group contains TEXT
type scenario struct {
	t           *testing.T
	now         time.Time
	tickCount   int
	group       *shardmap.Group
	decider     *failover.Decider
	answers     [5]*failover.Probe
	isGrowing   [5]bool
	isReplaying [5]bool
	isRefusing  [5]bool
	isUnused    bool
	reason      string
}

func newGroup(replicaCount int) *shardmap.Group {
	return &shardmap.Group{
		Replicas: make([]shardmap.Replica, replicaCount), Term: 1, LastTimeline: 1, TimelineStart: shardmap.WALPosition{Timeline: 1},
	}
}

func (s *scenario) scan(text, format string, values ...any) {
	_, err := fmt.Sscanf(text, format, values...)
	require.NoError(s.t, err, text)
}

func (s *scenario) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(s.t, err)
	return duration
}

func (s *scenario) executeCommand(line string) {
	command, arguments, _ := strings.Cut(line, " ")
	hasWord := func(word string) bool { return slices.Contains(strings.Fields(arguments), word) }
	var index int
	switch command {
	case "answer":
		probe := &failover.Probe{IsPrimary: hasWord("primary"), IsWaitingForDisk: hasWord("writing"), HasSyncedDisk: hasWord("syncing")}
		s.scan(arguments, "%d %s %d", &index, new(string), &probe.FlushLSN)
		s.answers[index], s.isGrowing[index], s.isReplaying[index] = probe, hasWord("growing"), hasWord("replaying")
	case "replicas":
		s.scan(arguments, "%d", &index)
		s.group, s.decider = newGroup(index), failover.NewDecider(index)
	case "silence", "refuse":
		s.scan(arguments, "%d", &index)
		s.answers[index], s.isRefusing[index] = nil, command == "refuse"
	case "rewind":
		s.scan(arguments, "%d", &index)
		require.NoError(s.t, failover.RecordRewind(s.group.Term, index, hasWord("begin"))(s.group))
	case "restored":
		require.NoError(s.t, failover.RecordRestore(0, true)(s.group))
	case "unused":
		s.isUnused = true
	case "run":
		for range s.parseDuration(arguments) / tickInterval {
			s.tick()
		}
	case "suspend":
		s.now = s.now.Add(s.parseDuration(arguments))
	case "crash":
		require.NoError(s.t, failover.StartElection(s.group.Term, true)(s.group))
	case "vote":
		vote := shardmap.Vote{IsCaughtUp: hasWord("caught-up"), HasRecordedDisk: hasWord("same-disk"), IsRewinding: hasWord("rewinding")}
		vote.HasForeignWAL = hasWord("foreign")
		s.scan(arguments, "%d %d:%d", &index, &vote.Position.Timeline, &vote.Position.LSN)
		if _, received, hasReceived := strings.Cut(arguments, "received "); hasReceived {
			s.scan(received, "%d", &vote.ReceivedLSN)
			vote.IsReplaying = hasWord("replaying")
		}
		require.NoError(s.t, failover.CastVote(s.group.Term, index, vote)(s.group))
	case "fetch":
		s.scan(arguments, "%d", &index)
		sourceIndex, isNeeded := failover.FindWALSource(s.group, index)
		require.Equal(s.t, !hasWord("none"), isNeeded)
		require.True(s.t, !isNeeded || arguments == fmt.Sprint(index, sourceIndex))
	case "promoted":
		require.NoError(s.t, failover.PublishWinner(s.group.Term)(s.group))
	case "accept":
		require.Equal(s.t, hasWord("refused"), failover.AcceptOldDisks(s.decider.GetWatermark())(s.group) != nil)
	case "repair":
		require.Equal(s.t, hasWord("needed"), s.group.IsClosedAfterLoss())
		require.Equal(s.t, !hasWord("none"), s.group.NeedsRepair)
	case "expect":
		require.Contains(s.t, s.describeGroup(), arguments)
	default:
		require.Fail(s.t, "unknown command", line)
	}
}

func (s *scenario) tick() {
	s.now, s.tickCount = s.now.Add(tickInterval), s.tickCount+1
	for index, probe := range s.answers {
		if probe == nil && s.isRefusing[index] {
			s.decider.RecordRefusal(s.now, index)
		}
		if probe == nil || s.tickCount%int(failover.ProbeInterval/tickInterval) != 0 {
			continue
		}
		if s.isGrowing[index] {
			probe.FlushLSN++
		}
		probe.ReplayLSN = probe.FlushLSN
		if s.isReplaying[index] {
			probe.ReplayLSN = uint64(s.tickCount)
		}
		if probe.IsPrimary {
			probe.Timeline, probe.ReplayLSN = s.group.TimelineStart.Timeline, s.findHighestStandbyLSN()
		}
		s.decider.RecordProbe(s.now, s.group, index, *probe)
	}
	decision := s.decider.Decide(s.now, s.group)
	if s.isUnused {
		decision = s.decider.DecideForUnusedGroup(s.now, s.group, decision)
	}
	if s.reason = decision.Reason; decision.Step != nil {
		require.NoError(s.t, decision.Step(s.group))
	}
}

func (s *scenario) findHighestStandbyLSN() (lsn uint64) {
	for _, probe := range s.answers {
		if probe != nil && !probe.IsPrimary {
			lsn = max(lsn, probe.FlushLSN)
		}
	}
	return lsn
}

func (s *scenario) describeGroup() string {
	switch election := s.group.Election; {
	case s.group.TimelineStart.Timeline == 0:
		return fmt.Sprintf("term %d: new", s.group.Term)
	case election == nil:
		return fmt.Sprintf("term %d: primary %d", s.group.Term, s.group.PrimaryIndex)
	case election.WinnerIndex == nil:
		return fmt.Sprintf("term %d: electing: %s", s.group.Term, s.reason)
	default:
		return fmt.Sprintf("term %d: winner %d on timeline %d", s.group.Term, *election.WinnerIndex, s.group.LastTimeline)
	}
}

func TestDecider_Decide(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			script, err := os.ReadFile(path)
			require.NoError(t, err)
			s := &scenario{t: t, now: time.Unix(1e9, 0), group: newGroup(3), decider: failover.NewDecider(3)}
			for line := range strings.Lines(string(script)) {
				if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
					t.Log(line)
					s.executeCommand(line)
				}
			}
		})
	}
}

func TestStep_RefusesOtherTerm(t *testing.T) {
	t.Parallel()
	group := newGroup(3)
	require.NoError(t, failover.StartElection(1, false)(group))
	for _, step := range []failover.Step{
		failover.StartElection(1, true), failover.ConfirmPrimaryStopped(1), failover.CastVote(1, 0, shardmap.Vote{}), failover.PublishWinner(1),
	} {
		require.ErrorIs(t, step(group), failover.ErrObsolete)
	}
}
