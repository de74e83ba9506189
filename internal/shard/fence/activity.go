package fence

import "strconv"

// ActivitySQL returns the argument of ParseActivity. Any role can run it.
const ActivitySQL = "SELECT * FROM pgrekey.read_activity()"

// Activity is what a shard's fence shows about the notifications that the shard can send.
type Activity struct {
	// CanNotify is true if the shard owns a range, or has queued notifications of a committed transaction.
	CanNotify bool
	// HasCut is true if a cut of the running move has changed a range.
	HasCut bool
	// OwnerEpoch increases whenever the shard gains a range. LastEpoch is the latest epoch of a map that has changed the fence.
	OwnerEpoch, LastEpoch int64
}

// ParseActivity parses the row of ActivitySQL.
func ParseActivity(values []string) (activity Activity, err error) {
	activity.CanNotify, activity.HasCut = values[0] == "t", values[1] == "t"
	if activity.OwnerEpoch, err = strconv.ParseInt(values[2], 10, 64); err == nil {
		activity.LastEpoch, err = strconv.ParseInt(values[3], 10, 64)
	}
	return activity, err
}

// WasIdleSince reports whether the shard has owned no range since earlier, which is the zero value or lacks CanNotify.
func (a Activity) WasIdleSince(earlier Activity) bool {
	return !a.CanNotify && (!a.HasCut || a.OwnerEpoch == earlier.OwnerEpoch)
}
