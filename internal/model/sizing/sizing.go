// Package sizing divides a machine's memory and disk among its managed PostgreSQL instances. It does no I/O.
package sizing

const (
	// memoryDivisor gives the instances an eighth of the memory, so that those of a move's target fit beside them.
	memoryDivisor        = 8
	minSharedBufferBytes = 16 << 20

	memoryBytesPerConnection = 32 << 20
	// MinConnectionCount is also the max_connections of a group that has stored none.
	MinConnectionCount = 300
	maxConnectionCount = 3000

	// maxWALDivisor keeps the sum of max_wal_size within the reserve, because only a checkpoint enforces a retention.
	maxWALDivisor                  = 16
	minMaxWALBytes, maxMaxWALBytes = 1 << 30, 64 << 30

	// reserveDivisor selects the part of the disk that replication slots must not fill.
	reserveDivisor = 10
	// MinRetentionBytes applies even on a full disk.
	MinRetentionBytes = 1 << 30
)

// Machine has the resources that InstanceCount instances share.
type Machine struct {
	MemoryBytes, DiskBytes int64
	InstanceCount          int64
}

func (m Machine) computeShare(byteCount int64) int64 { return byteCount / max(m.InstanceCount, 1) }

// ComputeSharedBufferBytes returns the shared_buffers of each instance.
func (m Machine) ComputeSharedBufferBytes() int64 {
	return max(m.computeShare(m.MemoryBytes)/memoryDivisor, minSharedBufferBytes)
}

// ComputeConnectionCount returns the max_connections of a new group.
func (m Machine) ComputeConnectionCount() int64 {
	return min(max(m.computeShare(m.MemoryBytes)/memoryBytesPerConnection, MinConnectionCount), maxConnectionCount)
}

// ComputeMaxWALBytes returns the max_wal_size of each instance.
func (m Machine) ComputeMaxWALBytes() int64 {
	return min(max(m.computeShare(m.DiskBytes)/maxWALDivisor, minMaxWALBytes), maxMaxWALBytes)
}

// ComputeRetainableBytes returns how much WAL all instances of a disk together may retain, if they have walBytes now.
// One instance can use nearly all of it.
func ComputeRetainableBytes(freeBytes, diskBytes, walBytes int64) int64 {
	usableBytes := freeBytes + walBytes
	return usableBytes - min(diskBytes/reserveDivisor, usableBytes/2)
}

// WALUsage describes one instance.
type WALUsage struct {
	// UsedBytes is the size of pg_wal.
	UsedBytes int64
	// RetentionBytes is its max_slot_wal_keep_size, or 0 if it has none yet.
	RetentionBytes int64
}

// DivideRetention returns the max_slot_wal_keep_size of each of one agent's instances, on a disk that agentCount agents share.
//
// Each instance gets what it uses and a part of the unused space, so the disk suffices if all slots stall and no call follows.
// Repeated calls pass the space to the instances that need it. If other files take the space, the largest users lose the most.
func DivideRetention(freeBytes, diskBytes int64, agentCount int, usages []WALUsage) []int64 {
	var totalBytes int64
	for _, usage := range usages {
		totalBytes += usage.UsedBytes
	}
	diskWALBytes := totalBytes * int64(agentCount)
	unusedBytes := (ComputeRetainableBytes(freeBytes, diskBytes, diskWALBytes) - diskWALBytes) / int64(agentCount)
	limits := make([]int64, len(usages))
	for index, usage := range usages {
		weight := float64(usage.UsedBytes) / float64(max(totalBytes, 1))
		if unusedBytes > 0 {
			weight = (weight + 1/float64(len(usages))) / 2
		}
		shareBytes := int64(weight * float64(unusedBytes))
		limits[index] = usage.RetentionBytes
		// Every change is a reload, which wakes each backend.
		if headroomBytes := usage.RetentionBytes - usage.UsedBytes; headroomBytes <= shareBytes/2 || headroomBytes > shareBytes {
			limits[index] = max(usage.UsedBytes+min(shareBytes, shareBytes*3/4), MinRetentionBytes)
		}
	}
	return limits
}
