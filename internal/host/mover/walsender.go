package mover

import "github.com/pgrekey/pgrekey/internal/base/process"

// raiseWalsenderPriority lets a saturated primary keep decoding, without which no cut can relieve it. On a single machine, hundreds of
// walsenders would displace the routers. See journal/measurements/old-key-on-separate-machines.md.
func (a *shardAccess) raiseWalsenderPriority(pid int) {
	if a.group.Attachment != nil || !a.mover.RaisesWalsenderPriority {
		return
	}
	if err := process.RaiseBackendPriority(pid); err != nil {
		a.logger.Info("cannot raise the walsender's CPU priority, so cuts can wait while the primary's cores are busy", "pid", pid, "error", err)
	}
}
