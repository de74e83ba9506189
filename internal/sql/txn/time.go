package txn

import "time"

// maxStartDelay is how long after BEGIN a shard's start time may stand for the transaction's, unless stored code depends on that.
const maxStartDelay = 10 * time.Millisecond

// TimeSource says which time one attempt of a statement reads.
type TimeSource int

const (
	// TimeUnused also stands for a statement on the shard that has the transaction's time.
	TimeUnused TimeSource = iota
	// TimeShared is sent to each shard.
	TimeShared
	// TimeOfShard is each shard's own. The router accepts it afterwards if only one shard had rows.
	TimeOfShard
)

// TimeDemand describes a statement that reads the time.
type TimeDemand struct {
	// ShardRead describes a read that cannot be given the shared time, or is empty.
	ShardRead string
	// IsOnOwner is true if the only target is the shard whose start time is the transaction's.
	IsOnOwner, IsSingleShard bool
	// IsAlone is true if the statement is the whole transaction, and PinsShard if it would pin its targets anyway.
	IsAlone, PinsShard bool
	// PrefersShard is true if the statement has a check with its shard's time, or a later one is likely to have a ShardRead.
	PrefersShard bool
	StartDelay   time.Duration
}

// SelectTimeSource decides which time a statement reads. isDecided is true if the transaction already has a time.
func SelectTimeSource(isDecided bool, demand TimeDemand) (TimeSource, error) {
	canAdopt := !isDecided && demand.IsSingleShard
	switch {
	case demand.IsOnOwner, canAdopt && demand.IsAlone:
		return TimeUnused, nil
	case canAdopt && (demand.ShardRead != "" || demand.PrefersShard || demand.PinsShard && demand.StartDelay < maxStartDelay):
		return TimeOfShard, nil
	case demand.ShardRead == "":
		return TimeShared, nil
	case demand.PinsShard && !demand.IsSingleShard:
		return TimeOfShard, nil
	}
	return TimeUnused, NewShardTimeError(demand.ShardRead)
}

// NewShardTimeError refuses a statement with TimeDemand.ShardRead.
func NewShardTimeError(shardRead string) error {
	return newError(codeNotSupported,
		"Define the code through a router and call now() outside of dynamic SQL, or keep the transaction's uses of the time on one shard.",
		"%s, and would get the time of one shard instead of that of the transaction", shardRead)
}
