package faults

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxPacketBytes = 65535
	// maxDelayedPacketCount bounds the queue. The device drops the packets that follow.
	maxDelayedPacketCount = 1 << 14
	// delayRulePriority precedes the rule for local addresses, which configureRouting moves.
	delayRulePriority = 10
)

// configureRouting lets a routing rule divert packets that are addressed to the sandbox itself.
func configureRouting() error {
	var err error
	for _, name := range []string{"all/route_localnet=1", "all/accept_local=1", "all/rp_filter=0", "default/rp_filter=0"} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/conf/"+name[:len(name)-2], []byte(name[len(name)-1:]), 0o600))
	}
	return errors.Join(err,
		runProgram(fmt.Sprintf("rule add priority %d lookup local\nrule delete priority 0\n", delayRulePriority+1), "ip", "-batch", "-"))
}

// startDelayDevice routes the packets with the firewall mark to a TUN device, and writes each one back after delay.
// Unlike netem, this needs no kernel module. Packets that are queued at the Heal are lost.
func startDelayDevice(mark int, delay time.Duration) (Heal, error) {
	name := fmt.Sprintf("delay%d", mark)
	device, err := openTUNDevice(name)
	if err != nil {
		return nil, fmt.Errorf("create the TUN device %s: %w", name, err)
	}
	rule := fmt.Sprintf("priority %d iif lo fwmark %d lookup %d", delayRulePriority, mark, 1000+mark)
	script := fmt.Sprintf("link set %s mtu %d txqueuelen 10000 up\nroute add default dev %[1]s table %[3]d\nrule add %s\n",
		name, maxPacketBytes, 1000+mark, rule)
	if err := runProgram(script, "ip", "-batch", "-"); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	go delayPackets(device, delay)
	return func() error {
		return errors.Join(runProgram("rule delete "+rule+"\n", "ip", "-batch", "-"), device.Close())
	}, nil
}

func openTUNDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), name), nil //nolint:gosec // A descriptor is not negative.
}

// delayPackets returns when device is closed.
func delayPackets(device *os.File, delay time.Duration) {
	type packet struct {
		content []byte
		dueTime time.Time
	}
	queue := make(chan packet, maxDelayedPacketCount)
	defer close(queue)
	go func() {
		for next := range queue {
			time.Sleep(time.Until(next.dueTime))
			_, _ = device.Write(next.content) // TCP retransmits a lost packet.
		}
	}()
	buffer := make([]byte, maxPacketBytes)
	for {
		length, err := device.Read(buffer)
		if err != nil {
			return
		}
		queue <- packet{content: append([]byte(nil), buffer[:length]...), dueTime: time.Now().Add(delay)}
	}
}
