// Package shufflepb has the messages of the shuffle.
package shufflepb

import (
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative shuffle.proto

// EncodePosition returns position as a message.
func EncodePosition(position change.Position) *Position {
	return &Position{Lsn: uint64(position.LSN), Ordinal: position.Ordinal}
}

// Decode is the inverse of EncodePosition. A nil message is the zero position.
func (p *Position) Decode() change.Position {
	return change.Position{LSN: walpos.LSN(p.GetLsn()), Ordinal: p.GetOrdinal()}
}
