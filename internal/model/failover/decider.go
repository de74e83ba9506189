package failover

import (
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// ProbeInterval is the time between two probes of one replica.
	ProbeInterval = 250 * time.Millisecond
	// silenceTimeout, leaseWait and a promotion add up to less than 3 s.
	silenceTimeout = 1500 * time.Millisecond
	// minWitnessDuration lets the probes of the primary resume after a partition that also hid a standby.
	minWitnessDuration = 3 * ProbeInterval
	// startingWitnessTimeout replaces silenceTimeout if the quorum needs a standby that accepts no connection, whose WAL is unknown.
	startingWitnessTimeout = 3 * time.Second
	// maxProbeGap is the longest time between two answers of a responsive standby.
	maxProbeGap = time.Second
	// replicationStallTimeout applies to a primary that answers but reaches none of its standbys.
	replicationStallTimeout = 5 * time.Second
	// diskStallTimeout applies to a primary that answers but cannot flush its WAL. It is long, because replicas can share a slow disk.
	diskStallTimeout = 10 * time.Second
	// minSyncDuration is how long a quorum of standbys must complete syncs during that stall for silenceTimeout to apply instead.
	minSyncDuration = 2 * ProbeInterval
	// leaseWait allows for a drift of 5% between the monotonic clocks of a router and a controller.
	leaseWait = shardmap.ReadLeaseDuration * 105 / 100
	// missingVoteTimeout is the wait for the last replicas when a voter has restarted.
	missingVoteTimeout = 5 * time.Second
	// missingStandbyTimeout replaces it once the previous primary has voted, which wins a tie.
	missingStandbyTimeout = 200 * time.Millisecond
	// targetVoteTimeout is the wait for the target of a switchover when a quorum has voted without it.
	targetVoteTimeout = 300 * time.Millisecond
	// targetReplayTimeout replaces it once the target has voted during its replay.
	targetReplayTimeout = time.Second
	// promotionTimeout is multiplied by the number of the attempt, so that a slow promotion finishes eventually.
	promotionTimeout = 3 * time.Second
)

// Probe is one answer of a replica.
type Probe struct {
	IsPrimary bool
	// FlushLSN is the end of the WAL that a primary has flushed, or that a standby has streamed since it started.
	FlushLSN uint64
	// ReplayLSN is, on a standby, the end of the last replayed record and, on a
	// primary, the same for the slowest standby of its fastest quorum, or 0.
	ReplayLSN uint64
	// Timeline is set on a primary.
	Timeline uint32
	// IsWaitingForDisk is true for a replica that is writing WAL. The lag of such a standby is not the primary's fault.
	IsWaitingForDisk bool
	// HasSyncedDisk is true for a standby that has synced a file for this probe, which it does only while the primary's disk stalls.
	HasSyncedDisk bool
}

// Decision is a step with its reason. With a nil Step, a Reason says why an election cannot finish.
type Decision struct {
	Step   Step
	Reason string
}

// replicaHistory summarizes the probes of one replica.
type replicaHistory struct {
	probe      Probe
	answerTime time.Time
	// responsiveSince is the start of the run of answers that are at most maxProbeGap apart.
	responsiveSince time.Time
	// growthTime is when the replica's flushed WAL last grew within that run, or zero.
	growthTime time.Time
	// progressTime is the same, but also counts WAL that was being written.
	progressTime time.Time
	// diskWaitSince is the start of the answers that show one unfinished write, or zero.
	diskWaitSince time.Time
	// syncingSince is the start of the answers with HasSyncedDisk, or zero.
	syncingSince time.Time
	// changeTime is the same for any change of probe. The replay of a backlog is no sign of a live primary.
	changeTime time.Time
	// refusalTime is when the replica last refused a probe because it was starting, in a run that began at refusingSince.
	refusalTime, refusingSince time.Time
}

// Decider is a controller's state for one group. Only the leader applies its decisions. All times are from one monotonic clock.
type Decider struct {
	replicas []replicaHistory
	// watermark is a position that a quorum has reached in the timeline's own term. Every later primary has it.
	watermark shardmap.WALPosition
	// rewoundTimeline is the last timeline whose primary has lost flushed WAL without a restart, as in a snapshot of its memory, or 0.
	rewoundTimeline uint32

	// The following are the times at which the decider first saw each condition in term. Zero means not yet.
	term                                        int64
	termTime, stallTime, quorumTime, winnerTime time.Time
}

// NewDecider returns a decider for a group of replicaCount replicas.
func NewDecider(replicaCount int) *Decider {
	return &Decider{replicas: make([]replicaHistory, replicaCount)}
}

// GetWatermark returns the position that every future primary must have reached.
func (d *Decider) GetWatermark() shardmap.WALPosition { return d.watermark }

// RaiseWatermark merges a watermark that another controller has observed.
func (d *Decider) RaiseWatermark(watermark shardmap.WALPosition) {
	if watermark.Compare(d.watermark) > 0 {
		d.watermark = watermark
	}
}

// GetAnswerTime returns when the replica at replicaIndex last answered a probe, or zero.
func (d *Decider) GetAnswerTime(replicaIndex int) time.Time {
	return d.replicas[replicaIndex].answerTime
}

// RecordProbe records an answer of the replica at replicaIndex.
func (d *Decider) RecordProbe(now time.Time, group *shardmap.Group, replicaIndex int, probe Probe) {
	history := &d.replicas[replicaIndex]
	if probe.IsPrimary && history.probe.IsPrimary && probe.Timeline == history.probe.Timeline && probe.FlushLSN < history.probe.FlushLSN {
		d.rewoundTimeline = probe.Timeline
	}
	switch {
	case now.Sub(history.answerTime) > maxProbeGap || probe.IsPrimary != history.probe.IsPrimary:
		*history = replicaHistory{probe: history.probe, responsiveSince: now}
	case probe.FlushLSN != history.probe.FlushLSN:
		history.growthTime, history.progressTime, history.changeTime, history.diskWaitSince = now, now, now, time.Time{}
	case probe.IsWaitingForDisk || history.probe.IsWaitingForDisk:
		history.progressTime, history.changeTime = now, now
	}
	if !probe.IsWaitingForDisk {
		history.diskWaitSince = time.Time{}
	} else if history.diskWaitSince.IsZero() {
		history.diskWaitSince = now
	}
	if !probe.HasSyncedDisk {
		history.syncingSince = time.Time{}
	} else if history.syncingSince.IsZero() {
		history.syncingSince = now
	}
	if probe.HasSyncedDisk = false; probe != history.probe {
		history.changeTime = now
	}
	history.probe, history.answerTime = probe, now

	// A record of an earlier timeline can still be lost after a quorum has it, as in Raft.
	position := shardmap.WALPosition{Timeline: probe.Timeline, LSN: probe.ReplayLSN}
	if probe.IsPrimary && probe.Timeline == group.TimelineStart.Timeline && position.LSN > group.TimelineStart.LSN {
		d.RaiseWatermark(position)
	}
}

// RecordRefusal records that the replica at replicaIndex is running but accepts no connection yet.
// A standby without a snapshot stays in that state while it acknowledges commits, and can vote.
func (d *Decider) RecordRefusal(now time.Time, replicaIndex int) {
	history := &d.replicas[replicaIndex]
	if now.Sub(history.refusalTime) > maxProbeGap {
		history.refusingSince = now
	}
	history.refusalTime = now
}

// countStartingWitnesses counts the standbys that have refused every probe during startingWitnessTimeout of the primary's silence.
func (d *Decider) countStartingWitnesses(now time.Time, group *shardmap.Group) (count int) {
	silenceDuration := min(now.Sub(d.termTime), now.Sub(d.replicas[group.PrimaryIndex].answerTime))
	for index, standby := range d.replicas {
		isRefusing := index != group.PrimaryIndex && now.Sub(standby.refusalTime) <= maxProbeGap && now.Sub(standby.answerTime) > maxProbeGap
		isRefusing = isRefusing && !slices.Contains(group.RewindingIndexes, index) // checkPrimary counts those.
		if isRefusing && min(silenceDuration, now.Sub(standby.refusingSince)) > startingWitnessTimeout {
			count++
		}
	}
	return count
}

// countSyncingStandbys counts the standbys whose disks have worked during silenceTimeout of one unfinished write of the primary.
func (d *Decider) countSyncingStandbys(now time.Time, group *shardmap.Group) (count int) {
	primary := d.replicas[group.PrimaryIndex]
	if primary.diskWaitSince.IsZero() || min(primary.answerTime.Sub(primary.diskWaitSince), now.Sub(d.termTime)) <= silenceTimeout {
		return 0
	}
	for index, standby := range d.replicas {
		syncDuration := min(standby.answerTime.Sub(standby.syncingSince), primary.answerTime.Sub(standby.syncingSince))
		if index != group.PrimaryIndex && standby.syncingSince.After(primary.diskWaitSince) && syncDuration >= minSyncDuration &&
			now.Sub(standby.answerTime) <= minSyncDuration {
			count++
		}
	}
	return count
}

// Decide returns the next step for group, if any.
func (d *Decider) Decide(now time.Time, group *shardmap.Group) Decision {
	if group.Term != d.term {
		*d = Decider{replicas: d.replicas, watermark: d.watermark, rewoundTimeline: d.rewoundTimeline, term: group.Term, termTime: now}
	}
	switch {
	case group.HasPrimary() && group.TimelineStart.Timeline == d.rewoundTimeline:
		return Decision{Step: replaceRewoundPrimary(group.Term), Reason: "the primary has lost flushed WAL, as after a restore"}
	case group.HasPrimary():
		return d.checkPrimary(now, group)
	case group.Election == nil:
		return Decision{}
	case group.Election.WinnerIndex == nil:
		return d.chooseWinner(now, group)
	case measureSince(now, &d.winnerTime) > promotionTimeout*time.Duration(group.Election.RestartCount+1):
		return Decision{
			Step: StartElection(group.Term, false), Reason: fmt.Sprintf("replica %d was not promoted in time", *group.Election.WinnerIndex),
		}
	default:
		return Decision{}
	}
}

// checkPrimary starts an election only if a quorum of standbys answers and has received no WAL, and one
// of them answered throughout the silence. So an overloaded or partitioned controller starts none.
func (d *Decider) checkPrimary(now time.Time, group *shardmap.Group) Decision {
	primary := d.replicas[group.PrimaryIndex]
	witnessCount, rewindingCount, laggingCount, hasSeenWholeSilence := 0, 0, 0, false
	for index, standby := range d.replicas {
		if index == group.PrimaryIndex {
			continue
		}
		if now.Sub(standby.answerTime) > maxProbeGap {
			// A rewinding standby acknowledges no commit, and cannot answer again without a primary.
			if slices.Contains(group.RewindingIndexes, index) {
				rewindingCount++
			}
			continue
		}
		// A probe can report WAL that arrived one interval earlier.
		const recentDuration = silenceTimeout - 2*ProbeInterval
		if now.Sub(standby.growthTime) < recentDuration {
			d.stallTime = time.Time{}
			return Decision{}
		}
		if now.Sub(standby.progressTime) < recentDuration {
			continue // A standby that waits for its disk shows nothing about the primary.
		}
		if duration := now.Sub(standby.responsiveSince); duration >= minWitnessDuration {
			witnessCount, hasSeenWholeSilence = witnessCount+1, hasSeenWholeSilence || duration >= silenceTimeout
		}
		// A standby that has not streamed in this term is still being attached. Its WAL can have arrived before this decider's probes.
		hasStreamed := standby.progressTime.After(d.termTime) || standby.probe.FlushLSN > max(group.TimelineStart.LSN, group.ParentEnd.LSN)
		if hasStreamed && standby.probe.FlushLSN < primary.probe.FlushLSN {
			laggingCount++
		}
	}
	isSilent := now.Sub(d.termTime) > silenceTimeout && (now.Sub(primary.answerTime) > silenceTimeout || !primary.probe.IsPrimary)
	isDiskStalled := !primary.diskWaitSince.IsZero() && primary.answerTime.Sub(primary.diskWaitSince) > diskStallTimeout &&
		now.Sub(d.termTime) > diskStallTimeout
	startingCount := d.countStartingWitnesses(now, group)
	switch quorum := countQuorum(group); {
	case isSilent && (hasSeenWholeSilence || startingCount > 0) && witnessCount+startingCount+rewindingCount >= quorum:
		return Decision{Step: StartElection(group.Term, false), Reason: "the primary is silent"}
	case (isDiskStalled || d.countSyncingStandbys(now, group) >= quorum) && witnessCount >= quorum:
		return Decision{Step: StartElection(group.Term, false), Reason: "the primary cannot write its WAL"}
	case laggingCount < quorum:
		d.stallTime = time.Time{}
	case measureSince(now, &d.stallTime) > replicationStallTimeout:
		return Decision{Step: StartElection(group.Term, false), Reason: "the primary's WAL does not reach its standbys"}
	}
	return Decision{}
}

func (d *Decider) chooseWinner(now time.Time, group *shardmap.Group) Decision {
	election := group.Election
	if voteCount := countVotes(group); voteCount < countQuorum(group) {
		return Decision{Reason: fmt.Sprintf("%d of %d replicas have voted; start another one", voteCount, len(group.Replicas))}
	}
	// No heartbeat that was sent after the votes can commit, so every read lease ends within leaseWait of them.
	// After a restart, the previous primary is not the only replica that was promoted.
	sinceQuorum := measureSince(now, &d.quorumTime)
	if sinceQuorum < leaseWait && (election.RestartCount > 0 || !election.IsPrimaryStopped && !d.haveLeasesExpired(now, group)) {
		return Decision{}
	}
	if sinceQuorum < getTargetTimeout(group) {
		return Decision{}
	}
	haveAbsenteesTimedOut := sinceQuorum > missingVoteTimeout || d.isOnlySilentPrimaryAbsent(now, group) ||
		sinceQuorum > missingStandbyTimeout && election.Votes[group.PrimaryIndex] != nil
	winner, isFound := findWinner(group, haveAbsenteesTimedOut)
	if !isFound {
		return Decision{Reason: "too few voters are known to have every acknowledged commit; " + describeRemedy(group)}
	}
	position := election.Votes[winner].Position
	if position.Compare(d.watermark) < 0 && !isRestoredBackup(group, winner) {
		return decideForOldDisks(group, position, d.watermark)
	}
	if !toleratesOldDisk(group) {
		return Decision{Reason: "a voter may have been restored from an old disk; start the other replicas, with an empty disk if theirs is lost"}
	}
	return Decision{
		Step: nameWinner(group.Term, winner), Reason: fmt.Sprintf("replica %d has the longest WAL, which ends at %s", winner, position),
	}
}

// describeRemedy says what lets an election without a winner finish.
func describeRemedy(group *shardmap.Group) string {
	foreign := listVoters(group, func(vote *shardmap.Vote) bool { return vote.HasForeignWAL })
	if len(foreign) == 0 || countVotes(group) < len(group.Replicas) {
		return "start the other replicas"
	}
	return fmt.Sprintf("the data on host %s was started without its agent or is of another cluster; "+
		"to use it anyway, leave it as the only data directory of the shard, on host %s",
		group.Replicas[foreign[0]].Host, group.GetPrimary().Host)
}

// isOnlySilentPrimaryAbsent reports whether the only missing vote is that of a silent primary.
// Its agent may have started the election, because a host can fail right after that.
// A voter that has caught up shows that the replicas are not all restarting, so there is no reason to expect that vote.
func (d *Decider) isOnlySilentPrimaryAbsent(now time.Time, group *shardmap.Group) bool {
	election := group.Election
	isSilent := now.Sub(d.replicas[group.PrimaryIndex].answerTime) > silenceTimeout
	hasCaughtUpVoter := len(listVoters(group, func(vote *shardmap.Vote) bool { return vote.IsCaughtUp })) > 0
	return isSilent && hasCaughtUpVoter && election.Votes[group.PrimaryIndex] == nil && countVotes(group) == len(group.Replicas)-1
}

// getTargetTimeout returns how long a quorum waits for the target of a switchover.
func getTargetTimeout(group *shardmap.Group) time.Duration {
	if !isPlanned(group) {
		return 0
	}
	switch vote := group.Election.Votes[group.Switchover.TargetIndex]; {
	case vote == nil:
		return targetVoteTimeout
	case vote.IsReplaying:
		return targetReplayTimeout
	default:
		return 0
	}
}

// haveLeasesExpired reports whether a quorum has voted with WAL that it already had leaseWait ago.
// Every heartbeat that committed is in the WAL of one of those voters, so it was sent before then.
func (d *Decider) haveLeasesExpired(now time.Time, group *shardmap.Group) bool {
	voterCount := 0
	for index, vote := range group.Election.Votes {
		replica := d.replicas[index]
		// A replica whose disk can be old may have lost a heartbeat with it.
		if vote == nil || !hasProvenDisk(vote) || replica.probe.IsPrimary || now.Sub(replica.answerTime) > maxProbeGap {
			continue
		}
		isObserved, changeTime := vote.Position.LSN == replica.probe.ReplayLSN, replica.changeTime
		if vote.IsReplaying {
			isObserved, changeTime = vote.ReceivedLSN == replica.probe.FlushLSN, replica.progressTime
		}
		if isObserved && min(now.Sub(replica.responsiveSince), now.Sub(changeTime)) >= leaseWait {
			voterCount++
		}
	}
	return voterCount >= countQuorum(group)
}

// measureSince returns the time since *start, which it first sets to now if it is zero.
func measureSince(now time.Time, start *time.Time) time.Duration {
	if start.IsZero() {
		*start = now
	}
	return now.Sub(*start)
}
