// Package blocker collects the errors that retry loops do not return, so that a status can show why work does not advance.
package blocker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// minDuration hides the retries of a failover or of a short lock.
	minDuration    = 3 * time.Second
	maxListedCount = 3
)

// Registry has the waits of the contexts that it is attached to. The zero value is empty. It is safe for concurrent use.
type Registry struct {
	mutex sync.Mutex
	waits map[*Wait]struct{}
}

type contextKey struct{}

type attachment struct {
	registry *Registry
	role     string
}

// AttachTo returns a context whose waits r lists with the prefix role.
func (r *Registry) AttachTo(ctx context.Context, role string) context.Context {
	return context.WithValue(ctx, contextKey{}, attachment{registry: r, role: role})
}

// ListErrors returns the last errors of the oldest waits that have lasted for minDuration.
func (r *Registry) ListErrors() (causes []error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, wait := range slices.SortedFunc(maps.Keys(r.waits), func(a, b *Wait) int { return a.startTime.Compare(b.startTime) }) {
		if time.Since(wait.startTime) >= minDuration && len(causes) < maxListedCount {
			causes = append(causes, fmt.Errorf("%s: %w", wait.role, wait.cause))
		}
	}
	return causes
}

// Wait lasts from a call of RecordError to the next call of End. It is safe for concurrent use.
type Wait struct {
	attachment
	// The mutex of the registry guards these fields.
	startTime time.Time
	cause     error
}

// NewWait returns a Wait of the Registry of ctx. Without one, it records nothing.
func NewWait(ctx context.Context) *Wait {
	attached, _ := ctx.Value(contextKey{}).(attachment)
	return &Wait{attachment: attached}
}

// RecordError notes that an attempt has failed with cause.
func (w *Wait) RecordError(cause error) {
	r := w.registry
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waits == nil {
		r.waits = map[*Wait]struct{}{}
	}
	if _, isWaiting := r.waits[w]; !isWaiting {
		r.waits[w], w.startTime = struct{}{}, time.Now()
	}
	w.cause = cause
}

// End notes that the work has advanced or was given up.
func (w *Wait) End() {
	if r := w.registry; r != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.waits, w)
	}
}
