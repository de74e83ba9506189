package replica

import "syscall"

// ReadMachineMemoryBytes returns the size of the machine's main memory.
func ReadMachineMemoryBytes() int64 {
	var information syscall.Sysinfo_t
	_ = syscall.Sysinfo(&information) // It fails only for an invalid pointer.

	return int64(information.Totalram) * int64(information.Unit) //nolint:gosec // Below 2^63 bytes.
}
