package pgwire

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// socket is a connection whose reads and writes bypass the scheduler's handling of blocking system calls.
//
// These calls never block. But a write that wakes its receiver often takes longer than the 20 µs after which the
// scheduler passes the processor to another thread, and the first call after an idle period wakes the scheduler's
// monitor thread. Each of those costs more than the call (journal/decisions/router-speed.md).
type socket struct {
	net.Conn
	raw           syscall.RawConn
	input, output transfer
	// receive and send are bound once, so that a call does not allocate.
	receive, send func(descriptor uintptr) bool
}

// transfer has the argument and the results of one Read or Write.
type transfer struct {
	buffer    []byte
	byteCount int
	errno     syscall.Errno
}

// WrapSocket returns a faster equivalent of conn that allows one Read and one Write at a time.
func WrapSocket(conn net.Conn) net.Conn {
	source, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return conn
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return conn // Its first use reports the error.
	}
	s := &socket{Conn: conn, raw: raw}
	s.receive = func(descriptor uintptr) bool { return s.input.callKernel(syscall.SYS_RECVFROM, descriptor) }
	s.send = func(descriptor uintptr) bool { return s.output.callKernel(syscall.SYS_SENDTO, descriptor) }
	return s
}

// callKernel returns false if the socket is not ready.
func (t *transfer) callKernel(call, descriptor uintptr) bool {
	//nolint:gosec // The buffer is on the heap.
	count, _, errno := syscall.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)),
		syscall.MSG_NOSIGNAL, 0, 0)
	//nolint:gosec // At most len(buffer).
	t.byteCount, t.errno = int(count), errno
	return errno != syscall.EAGAIN
}

func (s *socket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.input.buffer = buffer
	err := s.raw.Read(s.receive)
	switch s.input.buffer = nil; {
	case err != nil:
		return 0, err
	case s.input.errno != 0:
		return 0, os.NewSyscallError("recvfrom", s.input.errno)
	case s.input.byteCount == 0:
		return 0, io.EOF
	}
	return s.input.byteCount, nil
}

func (s *socket) Write(buffer []byte) (writtenCount int, err error) {
	for ; writtenCount < len(buffer); writtenCount += s.output.byteCount {
		s.output.buffer = buffer[writtenCount:]
		err = s.raw.Write(s.send)
		if s.output.buffer = nil; err == nil && s.output.errno != 0 {
			err = os.NewSyscallError("sendto", s.output.errno)
		}
		if err != nil {
			break
		}
	}
	return writtenCount, err
}
