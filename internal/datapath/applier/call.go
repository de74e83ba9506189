package applier

import "context"

// call is a request that a goroutine of the Applier commits together with others.
type call[Request any] struct {
	request Request
	// err is the refusal of this request alone. It is read after done is closed.
	err  error
	done chan struct{}
}

// callQueue is unbuffered, so a request whose caller has given up is not served.
type callQueue[Request any] chan *call[Request]

// submitRequest waits for the commit of request. When it returns, request has no later effect unless e has stopped.
func (q callQueue[Request]) submitRequest(ctx context.Context, e *environment, request Request) error {
	pending := &call[Request]{request: request, done: make(chan struct{})}
	select {
	case q <- pending:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-e.ctx.Done():
	}
	select {
	case <-pending.done:
		return pending.err
	case <-e.ctx.Done():
		return context.Cause(e.ctx)
	}
}

// appendWaitingCalls appends the calls that are waiting. The readers' budgets bound their size.
func (q callQueue[Request]) appendWaitingCalls(collected []*call[Request]) []*call[Request] {
	const maxCount = 64
	for len(collected) < maxCount {
		select {
		case next := <-q:
			collected = append(collected, next)
		default:
			return collected
		}
	}
	return collected
}

func completeCalls[Request any](calls []*call[Request]) {
	for _, completed := range calls {
		close(completed.done)
	}
}

func refuseCalls[Request any](calls []*call[Request], err error) {
	for _, refused := range calls {
		refused.err = err
	}
}
