package shardmap

import (
	"net"
	"slices"
)

// ListServerAddresses returns the host:port of the primary of group, and then those of its standbys. group may be nil.
func (s *State) ListServerAddresses(group *Group) []string {
	if group == nil {
		return nil
	}
	var addresses []string
	if group.Attachment != nil {
		addresses = group.Attachment.Addresses
	}
	for _, replica := range group.Replicas {
		addresses = append(addresses, s.FormatReplicaAddress(replica))
	}
	return slices.Concat(addresses[group.PrimaryIndex:], addresses[:group.PrimaryIndex])
}

// FindServerHost returns the name of the host of the server of group at address, or "" if an attached server is on no host.
func (s *State) FindServerHost(group *Group, address string) string {
	for _, replica := range group.Replicas {
		if s.FormatReplicaAddress(replica) == address {
			return replica.Host
		}
	}
	hostAddress, _, _ := net.SplitHostPort(address)
	for name, host := range s.Hosts {
		if host.Address == hostAddress {
			return name
		}
	}
	return ""
}

// FindMachineAddress returns the host of a host:port, with one name for all loopback addresses.
func FindMachineAddress(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsLoopback() {
		return "localhost"
	}
	return host
}
