package replicastep_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// scenario runs a script against a new group of three. The commands are:
//
//	observe I [data] [primary] [learner] [replacing-empty-disk] [failed-switchover]
//	healthy                the first primary is published and runs, and all replicas have data
//	replicas N, publish, elect [stopped], vote I [replaying], winner I, promoted, switchover, restart I
//	                       change the group
//	expect ACTION...       the action of each replica
type scenario struct {
	group    *shardmap.Group
	observed [3]replicastep.Observation
}

func (s *scenario) executeCommand(t *testing.T, words []string) {
	hasWord := func(word string) bool { return slices.Contains(words, word) }
	index, _ := strconv.Atoi(strings.Join(words[1:min(2, len(words))], ""))
	term := s.group.Term
	switch words[0] {
	case "observe":
		s.observed[index] = parseObservation(hasWord)
	case "healthy":
		s.observed = [3]replicastep.Observation{
			{HasCompleteData: true, IsRunningAsPrimary: true}, {HasCompleteData: true}, {HasCompleteData: true},
		}
		s.executeCommand(t, []string{"publish"})
	case "replicas":
		s.group.Replicas = s.group.Replicas[:index]
	case "winner":
		s.group.Election.WinnerIndex = &index
	case "expect":
		var actions []string
		for index := range s.group.Replicas {
			s.observed[index].Index = index
			actions = append(actions, string(replicastep.ChooseAction(s.observed[index], s.group)))
		}
		require.Equal(t, words[1:], actions)
	default:
		steps := map[string]failover.Step{
			"publish":    failover.PublishFirstPrimary(term, 1, 300),
			"elect":      failover.StartElection(term, hasWord("stopped")),
			"vote":       failover.CastVote(term, index, shardmap.Vote{IsReplaying: hasWord("replaying")}),
			"promoted":   failover.PublishWinner(term),
			"switchover": failover.RequestSwitchover(term, shardmap.Switchover{ID: "switchover", TargetIndex: 1}),
			"restart":    failover.SetRestartIndex(term, &index),
		}
		require.Contains(t, steps, words[0])
		require.NoError(t, steps[words[0]](s.group))
	}
}

func parseObservation(hasWord func(string) bool) replicastep.Observation {
	observed := replicastep.Observation{
		HasCompleteData: hasWord("data"), IsRunningAsPrimary: hasWord("primary"), IsReplacingEmptyDisk: hasWord("replacing-empty-disk"),
	}
	if hasWord("learner") {
		observed.Member.Generation = 1
	}
	if hasWord("failed-switchover") {
		observed.FailedSwitchoverID = "switchover"
	}
	return observed
}

func TestChooseAction(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			script, err := os.ReadFile(path)
			require.NoError(t, err)
			s := &scenario{group: &shardmap.Group{Replicas: make([]shardmap.Replica, 3), Term: 1, LastTimeline: 1}}
			for line := range strings.Lines(string(script)) {
				if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
					t.Log(line)
					s.executeCommand(t, words)
				}
			}
		})
	}
}

func TestReplayWatch_ChooseStep(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"a sleep before the last read":      "idle:pause idle+requested:poll paused:resume busy:poll idle:accept",
		"a scan's pause before the sleep":   "paused:resume idle:pause paused:resume idle:accept",
		"a scan's resume cancels the pause": "idle:pause idle:pause paused:resume idle:accept",
		"a scan's pause after the proof":    "idle:pause paused:resume idle+paused:resume idle+requested:poll paused:resume idle:accept",
		"a query's lock":                    "blocked+requested:end-queries paused:resume blocked:end-queries idle:pause",
	} {
		var watch replicastep.ReplayWatch
		for entry := range strings.FieldsSeq(script) {
			state, expected, _ := strings.Cut(entry, ":")
			step := watch.ChooseStep(replicastep.ReplayState{
				IsIdle: strings.Contains(state, "idle"), IsBlocked: strings.Contains(state, "blocked"),
				IsPaused: strings.Contains(state, "paused"), IsPauseRequested: strings.Contains(state, "requested"),
			})
			require.EqualValues(t, expected, step, name)
		}
	}
}

func TestChooseRepair(t *testing.T) {
	t.Parallel()
	for standby, expected := range map[replicastep.Standby]replicastep.Repair{
		{IsWALRetained: true}:                    replicastep.NoRepair,
		{IsWALRetained: true, WasPromoted: true}: replicastep.DropSlots,
		{IsWALRetained: true, HasDiverged: true, IsBelowWatermark: true, WasPromoted: true}: replicastep.Rewind,
		{IsWALRetained: true, HasDiverged: true}:                                            replicastep.BaseBackup,
		{HasDiverged: true, IsBelowWatermark: true}:                                         replicastep.BaseBackup,
		{}: replicastep.BaseBackup,
	} {
		repair, _ := replicastep.ChooseRepair(standby)
		require.Equal(t, expected, repair, "%+v", standby)
	}
}

func TestCanAcknowledgeBeforeReplay(t *testing.T) {
	t.Parallel()
	group := &shardmap.Group{
		TimelineStart: shardmap.WALPosition{Timeline: 4, LSN: 90}, ParentEnd: shardmap.WALPosition{Timeline: 2, LSN: 100},
	}
	for receivedEnd, expected := range map[shardmap.WALPosition]bool{
		{Timeline: 2, LSN: 100}: true, {Timeline: 4, LSN: 500}: true,
		{Timeline: 2, LSN: 101}: false, {Timeline: 1, LSN: 50}: false, {Timeline: 3, LSN: 95}: false,
	} {
		require.Equal(t, expected, replicastep.CanAcknowledgeBeforeReplay(receivedEnd, group), receivedEnd)
	}
}

func TestChooseBackupSource(t *testing.T) {
	t.Parallel()
	group := &shardmap.Group{Replicas: make([]shardmap.Replica, 3), PrimaryIndex: 2}
	require.Equal(t, 2, replicastep.ChooseBackupSource([]int{1}, group))
	require.Equal(t, 0, replicastep.ChooseBackupSource([]int{0, 1}, group))
}
