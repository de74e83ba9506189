package shardmap

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// State is a consistent snapshot of the shared state. It and everything that it
// points to are immutable; an unchanged Map or Group keeps its pointer in the next State.
type State struct {
	// Map is nil until the cluster has been initialized.
	Map    *Map
	Groups map[string]*Group
	Hosts  map[string]*Host
	// Settings is nil until the initialization of the cluster has begun.
	Settings *Settings
}

// View holds the newest State that a process has seen. It may be arbitrarily stale.
type View struct {
	current atomic.Pointer[viewVersion]

	mutex sync.Mutex
	// bindings has the contexts of BindToPrimary. An agent has one for each call in flight, which is too many for a goroutine each.
	bindings map[*primaryBinding]struct{}
}

type viewVersion struct {
	state    *State
	replaced chan struct{}
}

// NewView returns a view of state.
func NewView(state *State) *View {
	view := &View{bindings: map[*primaryBinding]struct{}{}}
	view.current.Store(&viewVersion{state: state, replaced: make(chan struct{})})
	return view
}

// GetState returns the newest state.
func (v *View) GetState() *State { return v.current.Load().state }

// WatchState returns the newest state and a channel that is closed when it is replaced.
func (v *View) WatchState() (*State, <-chan struct{}) {
	version := v.current.Load()
	return version.state, version.replaced
}

// SetState replaces the state.
func (v *View) SetState(state *State) {
	close(v.current.Swap(&viewVersion{state: state, replaced: make(chan struct{})}).replaced)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for binding := range v.bindings {
		v.checkBinding(binding)
	}
}

// WaitUntil returns the first state that satisfies condition.
func (v *View) WaitUntil(ctx context.Context, condition func(*State) bool) (*State, error) {
	for {
		state, replaced := v.WatchState()
		if condition(state) {
			return state, nil
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// WaitWithTimeout reports whether a state satisfied condition within timeout.
func (v *View) WaitWithTimeout(ctx context.Context, timeout time.Duration, condition func(*State) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := v.WaitUntil(ctx, condition)
	return err == nil
}
