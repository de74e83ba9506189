package reader

import (
	"context"
	"time"
)

// signal wakes one goroutine, and remembers a notification that arrives early.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// consume clears a notification, and reports whether there was one.
func (s signal) consume() bool {
	select {
	case <-s:
		return true
	default:
		return false
	}
}

// waitUntil returns true at a notification, and false at deadline or when ctx ends.
func (s signal) waitUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-s:
		return true
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return s.consume()
}
