package spareslot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

func TestObservation_ChooseAction(t *testing.T) {
	promoted := serverState{endLSN: 90, hasSpare: true, spareLSN: 20}
	restored := serverState{endLSN: 90, hasSpare: true, spareLSN: 20, hasStream: true, streamLSN: 40}
	for name, test := range map[string]struct {
		modify         func(*observation)
		expectedAction action
		expectedTarget walpos.LSN
	}{
		"follows the stream":      {func(*observation) {}, actionAdvance, 40},
		"lagging standby":         {func(o *observation) { o.server.endLSN = 30 }, actionAdvance, 30},
		"ahead of the stream":     {func(o *observation) { o.server.spareLSN = 45 }, actionNone, 0},
		"stream is being created": {func(o *observation) { o.primary.streamLSN = 0 }, actionNone, 0},
		"no stream":               {func(o *observation) { o.primary = serverState{endLSN: 90} }, actionAdvance, 50},
		"standby before Restore":  {func(o *observation) { o.primary = promoted }, actionAdvance, 20},
		"primary before Restore":  {func(o *observation) { o.primary, o.server = promoted, promoted }, actionNone, 0},
		"primary after Restore":   {func(o *observation) { o.primary, o.server = restored, restored }, actionDrop, 0},
		"demoted primary":         {func(o *observation) { o.primary = serverState{isStandby: true} }, actionNone, 0},
		"missing":                 {func(o *observation) { o.server = serverState{isStandby: true} }, actionCreate, 0},
		"invalid":                 {func(o *observation) { o.server.isSpareInvalid = true }, actionDrop, 0},
		"ended move":              {func(o *observation) { o.isRequired = false }, actionDrop, 0},
		"standby of Patroni":      {func(o *observation) { o.creator = creatorFailoverManager }, actionNone, 0},
		"primary of Patroni outside a move": {
			func(o *observation) {
				*o = observation{server: promoted, primary: promoted, creator: creatorFailoverManager}
			}, actionAdvance, 90,
		},
	} {
		o := observation{
			server:  serverState{isStandby: true, endLSN: 50, hasSpare: true, spareLSN: 10},
			primary: serverState{endLSN: 90, hasStream: true, streamLSN: 40}, isRequired: true,
		}
		test.modify(&o)
		chosen, target := o.chooseAction()
		require.Equal(t, test.expectedAction, chosen, name)
		require.Equal(t, test.expectedTarget, target, name)
	}
}
