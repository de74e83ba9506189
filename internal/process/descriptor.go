package process

import "golang.org/x/sys/unix"

// preallocatedDescriptorCount takes 128 kB of kernel memory.
const preallocatedDescriptorCount = 1 << 14

// PreallocateDescriptors grows the process's table of file descriptors, within RLIMIT_NOFILE. Otherwise Linux doubles
// it on demand, and every thread that opens a connection then waits for an RCU grace period: 20 ms, or more on busy cores.
func PreallocateDescriptors() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, preallocatedDescriptorCount))-1)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}
