package keyspace

import (
	"encoding/binary"
	"math/bits"
)

// This file computes the values of PostgreSQL's hash*extended functions
// on a little-endian server. The algorithm is Bob Jenkins's lookup3.

// hashState is the internal state of lookup3.
type hashState struct{ a, b, c uint32 }

func newHashState(byteCount int, seed uint64) hashState {
	initial := 0x9e3779b9 + uint32(byteCount) + 3923095 //nolint:gosec // PostgreSQL also truncates the length.
	state := hashState{initial, initial, initial}
	if seed != 0 {
		state.a += uint32(seed >> 32)
		state.b += uint32(seed) //nolint:gosec // The low half.
		state.mix()
	}
	return state
}

func (s *hashState) mix() {
	s.a = (s.a - s.c) ^ bits.RotateLeft32(s.c, 4)
	s.c += s.b
	s.b = (s.b - s.a) ^ bits.RotateLeft32(s.a, 6)
	s.a += s.c
	s.c = (s.c - s.b) ^ bits.RotateLeft32(s.b, 8)
	s.b += s.a
	s.a = (s.a - s.c) ^ bits.RotateLeft32(s.c, 16)
	s.c += s.b
	s.b = (s.b - s.a) ^ bits.RotateLeft32(s.a, 19)
	s.a += s.c
	s.c = (s.c - s.b) ^ bits.RotateLeft32(s.b, 4)
	s.b += s.a
}

func (s *hashState) finalize() uint64 {
	s.c = (s.c ^ s.b) - bits.RotateLeft32(s.b, 14)
	s.a = (s.a ^ s.c) - bits.RotateLeft32(s.c, 11)
	s.b = (s.b ^ s.a) - bits.RotateLeft32(s.a, 25)
	s.c = (s.c ^ s.b) - bits.RotateLeft32(s.b, 16)
	s.a = (s.a ^ s.c) - bits.RotateLeft32(s.c, 4)
	s.b = (s.b ^ s.a) - bits.RotateLeft32(s.a, 14)
	s.c = (s.c ^ s.b) - bits.RotateLeft32(s.b, 24)
	return uint64(s.b)<<32 | uint64(s.c)
}

// HashInteger returns hashint8extended(value, 0). Equal smallint, integer and
// bigint values have equal hashes.
func HashInteger(value int64) uint64 { return hashSeededInteger(value, 0) }

func hashSeededInteger(value int64, seed uint64) uint64 {
	low, high := uint32(value), uint32(value>>32) //nolint:gosec // Splits the value into its halves.
	if value < 0 {
		high = ^high
	}
	state := newHashState(4, seed)
	state.a += low ^ high
	return state.finalize()
}

// HashBytes returns hashtextextended(data, 0) under a deterministic collation,
// which for 16 bytes is also uuid_hash_extended(data, 0).
func HashBytes(data []byte) uint64 { return hashSeededBytes(data, 0) }

func hashSeededBytes(data []byte, seed uint64) uint64 {
	const blockBytes = 12
	state := newHashState(len(data), seed)
	for ; len(data) >= blockBytes; data = data[blockBytes:] {
		state.a += binary.LittleEndian.Uint32(data)
		state.b += binary.LittleEndian.Uint32(data[4:])
		state.c += binary.LittleEndian.Uint32(data[8:])
		state.mix()
	}
	var remainder [blockBytes]byte
	copy(remainder[:], data)
	state.a += binary.LittleEndian.Uint32(remainder[:])
	state.b += binary.LittleEndian.Uint32(remainder[4:])
	state.c += binary.LittleEndian.Uint32(remainder[8:]) << 8 // PostgreSQL leaves the lowest byte of c unused.
	return state.finalize()
}
