package router

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/pg/copyformat"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// A goroutine decodes the next batch of a COPY FROM while the shards store the current one.
//
// The session reports a shard's error at once, although that goroutine can be waiting for the client.
// The goroutine then consumes at most the message that had begun to arrive, which belongs to the COPY.
// The session waits for its end before it reads the next message.

const (
	// The limit on the values of a batch starts low, so that the shards start early, and doubles with each batch.
	// It does not grow if the batch becomes an INSERT. A batch has at least one row.
	firstCopyBatchValueCount = 8000
	maxCopyBatchValueCount   = 8 * firstCopyBatchValueCount
	// maxCopyBatchBytes can be exceeded by the last row.
	maxCopyBatchBytes = 4 << 20
	// A COPY that needs its rows together is one batch within these limits.
	maxWholeCopyBytes      = 32 << 20
	maxWholeCopyValueCount = 1 << 20
)

var errCopyStopped = errors.New("the COPY has ended")

// copyBatch has consecutive rows of a COPY FROM, or the error that ends it.
type copyBatch struct {
	arguments pgwire.Arguments
	isEnd     bool
	err       error
}

// startCopyReader returns the batches of the client's data. The caller must call stop before it replies.
func (r *copyRunner) startCopyReader(operation *copyOperation) (_ <-chan copyBatch, stop func()) {
	batches, stopped, done := make(chan copyBatch), make(chan struct{}), make(chan struct{})
	r.client.copyReadDone = done
	input := &copyInput{ctx: r.request.ctx, reader: r.client.reader, stopped: stopped, memory: &r.client.memory}
	input.stream, input.transactionStartTime = &r.relay.stream, r.relay.transaction.clock.startTime
	rows := copyformat.NewReader(input, operation.Options, operation.ColumnCount)
	r.client.reader.Admitter = input
	go func() {
		defer close(done)
		defer func() {
			<-stopped // The session uses the last batch until then.
			r.client.reader.Admitter = r.client
			input.messageMemory.Release()
			input.batchMemory.Release()
		}()
		defer close(batches)
		for valueLimit, batch := firstCopyBatchValueCount, (copyBatch{}); !batch.isEnd && batch.err == nil; {
			batch.err = recovery.Call(func() error {
				batch = operation.readBatch(input, rows, valueLimit, len(batch.arguments.Values))
				return batch.err
			})
			select {
			case batches <- batch:
			case <-stopped:
				return
			}
			if operation.ShardSQL != "" {
				valueLimit = min(2*valueLimit, maxCopyBatchValueCount)
			}
		}
	}()
	return batches, func() { close(stopped) }
}

// readBatch reads rows until the batch is full or the data has ended. It allocates for expectedValueCount values.
func (c *copyOperation) readBatch(input *copyInput, rows *copyformat.Reader, valueLimit, expectedValueCount int) (batch copyBatch) {
	arguments, byteLimit := &batch.arguments, maxCopyBatchBytes
	if c.NeedsAllRows && c.ShardSQL == "" {
		valueLimit, byteLimit = maxCopyBatchValueCount, maxWholeCopyBytes
	} else if c.NeedsAllRows {
		valueLimit, byteLimit = maxWholeCopyValueCount, maxWholeCopyBytes
	}
	arguments.Values, arguments.Formats = make([][]byte, 0, expectedValueCount), make([]int16, 0, expectedValueCount)
	for byteCount := 0; byteCount < byteLimit && len(arguments.Values)+c.ColumnCount <= max(valueLimit, c.ColumnCount); {
		row, err := rows.ReadRow()
		switch {
		case errors.Is(err, io.EOF):
			batch.isEnd = true
			return batch
		case errors.Is(err, copyformat.ErrMalformed):
			return copyBatch{err: pgwire.NewError(codeBadCopyFormat, "%v", err)}
		case errors.Is(err, copyformat.ErrRowTooLarge):
			return copyBatch{err: pgwire.NewError(codeLimitExceeded, "%v", err)}
		case err != nil:
			return copyBatch{err: err}
		}
		for _, value := range row {
			arguments.Append(value, c.getValueFormat())
			byteCount += len(value)
		}
		input.batchBytes, input.rowBytes = byteCount+valueHeaderBytes*len(arguments.Values), 0
	}
	return batch
}

// copyInput reads the client's CopyData messages. It returns io.EOF only after CopyDone.
type copyInput struct {
	reader *pgwire.Reader
	// stopped is closed before the client can learn that the COPY has failed.
	stopped <-chan struct{}
	data    []byte
	err     error

	stream               *streamWatch
	transactionStartTime time.Duration

	ctx                        context.Context
	memory                     *sessionMemory
	messageMemory, batchMemory memory.Reservation
	// batchBytes is the size of the batch's complete rows, and rowBytes that of the input since then.
	batchBytes, rowBytes int
}

// AdmitMessage implements pgwire.Admitter.
func (c *copyInput) AdmitMessage(_ byte, byteCount int) error {
	return c.memory.reserveBytes(c.ctx, &c.messageMemory, byteCount)
}

func (c *copyInput) Read(buffer []byte) (int, error) {
	if err := c.memory.reserveBytes(c.ctx, &c.batchMemory, batchCopyCount*(c.batchBytes+c.rowBytes)); err != nil {
		return 0, err
	}
	for len(c.data) == 0 {
		if c.err != nil {
			return 0, c.err
		}
		c.data, c.err = c.readMessage()
	}
	byteCount := copy(buffer, c.data)
	c.data, c.rowBytes = c.data[byteCount:], c.rowBytes+byteCount
	return byteCount, nil
}

func (c *copyInput) readMessage() ([]byte, error) {
	message, err := c.readUnlessStopped()
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	switch message.GetType() {
	case pgwire.TypeCopyData:
		c.stream.recordProgress(c.transactionStartTime, c.stream.router.readClock())
		return message.GetBody(), nil
	case pgwire.TypeCopyDone:
		return nil, io.EOF
	case pgwire.TypeCopyFail:
		return nil, pgwire.NewError(codeQueryCanceled, "COPY from stdin failed: %s", bytes.ReplaceAll(message.GetBody(), []byte{0}, nil))
	case pgwire.TypeFlush, pgwire.TypeSync:
		return nil, nil
	}
	return nil, pgwire.NewError(codeProtocolViolation, "unexpected message type %q during COPY from stdin", message.GetType())
}

func (c *copyInput) readUnlessStopped() (pgwire.Message, error) {
	if _, err := c.reader.PeekType(); err != nil {
		return nil, err
	}
	select {
	case <-c.stopped:
		return nil, errCopyStopped
	default:
		return c.reader.ReadMessage()
	}
}
