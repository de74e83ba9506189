package worker

import (
	"context"
	"io"
	"net"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

// A TCP echo involves neither PostgreSQL nor pgrekey, so a slow one shows a stall of the machine or of the network.
const (
	echoInterval = 20 * time.Millisecond
	echoTimeout  = 10 * time.Second
)

// formatEchoAddress returns workerAddress with the next higher port.
func formatEchoAddress(workerAddress string) string {
	host, portText, _ := net.SplitHostPort(workerAddress) // The worker's own listener or client reports an invalid address.
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort(host, strconv.Itoa(port+1))
}

// ServeEcho returns each byte that it receives on the port after that of workerAddress, until ctx ends.
func ServeEcho(ctx context.Context, workerAddress string) error {
	listener, err := net.Listen("tcp", formatEchoAddress(workerAddress))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			_, _ = io.Copy(conn, conn) // The client reconnects.
		}()
	}
}

// MeasureEchoes passes each round trip to the machine of the worker at workerAddress to observe, until ctx ends.
func MeasureEchoes(ctx context.Context, workerAddress string, observe func(time.Duration)) {
	dialer := net.Dialer{Timeout: echoTimeout}
	for ; ctx.Err() == nil; _ = timeutil.Sleep(ctx, time.Second) {
		conn, err := dialer.DialContext(ctx, "tcp", formatEchoAddress(workerAddress))
		if err != nil {
			continue
		}
		for err == nil && timeutil.Sleep(ctx, echoInterval) == nil {
			startTime := time.Now()
			err = exchangeByte(conn)
			observe(time.Since(startTime))
		}
		_ = conn.Close()
	}
}

func exchangeByte(conn net.Conn) error {
	var buffer [1]byte
	err := conn.SetDeadline(time.Now().Add(echoTimeout))
	if err == nil {
		_, err = conn.Write(buffer[:])
	}
	if err == nil {
		_, err = conn.Read(buffer[:])
	}
	return err
}
