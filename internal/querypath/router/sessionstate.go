package router

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A pooled connection must not pass state from one client to the next. The planner refuses code that is known to change
// its session. This file handles the other sqlroute.Effects, and does nothing for a statement without any.

// appendCustomNames adds those of added that are custom settings to a copy of names, or returns names if it has them all.
func appendCustomNames(names []string, added ...string) []string {
	for _, name := range added {
		isCustom := strings.Contains(name, ".") && !strings.HasPrefix(name, "pgrekey.")
		if isCustom && len(names) < pool.MaxCustomSettingCount && !slices.Contains(names, name) {
			names = append(slices.Clip(names), name)
		}
	}
	return names
}

// settingNames is a growing set of custom settings that all sessions share.
type settingNames struct {
	mutex sync.Mutex
	names atomic.Value
}

// addNames returns all names of the set.
func (n *settingNames) addNames(added ...string) []string {
	names, _ := n.names.Load().([]string)
	if len(appendCustomNames(names, added...)) == len(names) {
		return names
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	names, _ = n.names.Load().([]string)
	names = appendCustomNames(names, added...)
	n.names.Store(names)
	return names
}

// settingRegistry has the custom settings that any session has defined, and those that any has read.
type settingRegistry struct{ defined, read settingNames }

// customSettings tracks the custom settings that one session has defined.
type customSettings struct {
	registry     *settingRegistry
	definedNames []string
	request      pool.CustomSettings
}

func (c *customSettings) defineNames(names ...string) {
	c.definedNames = appendCustomNames(c.definedNames, names...)
	c.registry.defined.addNames(names...)
}

func (c *customSettings) isDefined(name string) bool { return slices.Contains(c.definedNames, name) }

// buildRequest returns what plan needs of its connection. One that isPinning also runs the transaction's later statements.
func (c *customSettings) buildRequest(plan *sqlroute.Plan, isPinning bool) *pool.CustomSettings {
	readNames := c.resolveNames(plan.GetEffects().ReadSettings)
	if c.registry.read.addNames(readNames...); isPinning {
		readNames = c.registry.read.addNames(c.resolveNames(plan.GetSchemaEffects().ReadSettings)...)
	}
	return c.getRequest(readNames)
}

// getRequest returns a value that is valid until the next call.
func (c *customSettings) getRequest(readNames []string) *pool.CustomSettings {
	c.request = pool.CustomSettings{ReadNames: readNames, DefinedNames: c.definedNames}
	return &c.request
}

// resolveNames returns the custom settings that names stands for.
func (c *customSettings) resolveNames(names []string) (resolved []string) {
	if slices.Contains(names, sqlroute.AnySetting) {
		resolved = c.registry.defined.addNames()
	}
	return appendCustomNames(resolved, names...)
}

// checkPinned fails the transaction if another client has defined a setting on p that plan reads. The next one gets a suitable connection.
func (c *customSettings) checkPinned(p *participant, plan *sqlroute.Plan) error {
	request := *c.buildRequest(plan, false)
	request.ReadNames = slices.DeleteFunc(slices.Clone(request.ReadNames), func(name string) bool {
		return !slices.Contains(c.registry.defined.addNames(), name) // It is a default of the server, if it exists.
	})
	isMatch, err := p.connection.MatchCustomSettings(request)
	if err == nil && !isMatch {
		return newRetryableError("could not continue the transaction: another client has defined a setting that it reads on shard %s",
			p.shard)
	}
	return classifyPoolError(err)
}

// queueIsolation precedes the statement of plan on p.
func (tx *transaction) queueIsolation(p *participant, plan *sqlroute.Plan) {
	effects := plan.GetEffects()
	if effects.HasUnknownCode {
		p.connection.RequireReset()
	}
	if effects.LocalSettings != nil {
		p.shards.customSettings.defineNames(effects.LocalSettings...)
		p.connection.ForgetUndefinedSettings(func(string) bool { return true })
	}
	if !plan.GetSchemaEffects().ReadsSequenceState {
		return
	}
	// currval may return only a value of this transaction, and none that nextval on another connection has superseded.
	isSuperseded := len(tx.Pinned) > 1 || tx.hasReadSequence
	if isPinned := p.isPinned(); !isPinned && p.mode == txn.ModeJoin || effects.ReadsSequenceState && (!isPinned || isSuperseded) {
		p.queueCommand("DISCARD SEQUENCES")
	}
	tx.hasReadSequence = tx.hasReadSequence || plan.ReadsSequence() && !p.isPinned() && tx.Pinned != nil
}

// isMissingSequenceState reports whether err is that of currval or lastval before any nextval.
func isMissingSequenceState(err *pgwire.Error) bool {
	return err.Code == codeWrongState && (err.Routine == "currval_oid" || err.Routine == "lastval")
}

func newSequenceStateError(cause *pgwire.Error) error {
	return pgwire.NewError(codeNotSupported, "currval and lastval need a nextval in the same transaction and shard: %s", cause.Message).
		AddHint("Pass the value from INSERT ... RETURNING.")
}
