package spareslot

import "github.com/pgrekey/pgrekey/internal/base/walpos"

type action int

const (
	actionNone action = iota
	actionCreate
	actionAdvance
	actionDrop
)

// creator is who creates the spare slots of a shard.
type creator int

const (
	// creatorKeeper applies from FirstStandbyDecodingVersion.
	creatorKeeper creator = iota
	// creatorAgent writes the slot's file on a managed standby.
	creatorAgent
	// creatorFailoverManager, such as Patroni, creates the slot on an attached primary, and makes its standbys' copies follow it.
	creatorFailoverManager
)

// observation is the input of one decision. server must be read before primary,
// so that a stream's slot that primary does not show starts after server.endLSN.
type observation struct {
	server, primary serverState
	creator         creator
	isRequired      bool
}

// chooseAction returns the next action on the spare slot of o.server and, for actionAdvance, its target.
func (o observation) chooseAction() (action, walpos.LSN) {
	server := o.server
	isExternal := o.creator == creatorFailoverManager
	switch {
	case o.primary.isStandby, isExternal && server.isStandby:
		return actionNone, 0
	case !server.hasSpare && o.isRequired && server.isStandby && o.creator == creatorKeeper:
		return actionCreate, 0
	case !server.hasSpare:
		return actionNone, 0
	case server.isSpareInvalid, !isExternal && (!o.isRequired || !server.isStandby && server.streamLSN != 0):
		return actionDrop, 0
	}
	if target := o.findTarget(); server.spareLSN != 0 && target > server.spareLSN {
		return actionAdvance, target
	}
	return actionNone, 0
}

// findTarget returns the highest position before which the stream needs no transaction.
func (o observation) findTarget() walpos.LSN {
	switch {
	case o.primary.hasStream:
		return min(o.server.endLSN, o.primary.streamLSN)
	case o.primary.hasSpare && o.isRequired: // The reader has yet to restore the slot.
		return min(o.server.endLSN, o.primary.spareLSN)
	default:
		return o.server.endLSN
	}
}
