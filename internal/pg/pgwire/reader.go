// Package pgwire frames, decodes and encodes the messages on the router's hot
// path without allocating. Other messages use pgproto3.
package pgwire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
)

const (
	headerBytes     = 5
	lengthBytes     = 4
	readBufferBytes = 8 << 10
	// maxPreallocatedBytes bounds the memory that a length field claims before its bytes have arrived.
	maxPreallocatedBytes = 128 << 10
)

// The types of the messages that a client sends.
const (
	TypeBind         = 'B'
	TypeClose        = 'C'
	TypeCopyData     = 'd'
	TypeCopyDone     = 'c'
	TypeCopyFail     = 'f'
	TypeDescribe     = 'D'
	TypeExecute      = 'E'
	TypeFlush        = 'H'
	TypeFunctionCall = 'F'
	TypeParse        = 'P'
	TypePassword     = 'p'
	TypeQuery        = 'Q'
	TypeSync         = 'S'
	TypeTerminate    = 'X'
)

// The types of the messages that a server sends.
const (
	TypeAuthentication       = 'R'
	TypeBackendKeyData       = 'K'
	TypeBindComplete         = '2'
	TypeCloseComplete        = '3'
	TypeCommandComplete      = 'C'
	TypeDataRow              = 'D'
	TypeEmptyQueryResponse   = 'I'
	TypeErrorResponse        = 'E'
	TypeNoData               = 'n'
	TypeNoticeResponse       = 'N'
	TypeNotificationResponse = 'A'
	TypeParameterDescription = 't'
	TypeParameterStatus      = 'S'
	TypeParseComplete        = '1'
	TypePortalSuspended      = 's'
	TypeReadyForQuery        = 'Z'
	TypeRowDescription       = 'T'
	TypeCopyInResponse       = 'G'
)

// The objects of a Describe or Close message.
const (
	ObjectPortal    = 'P'
	ObjectStatement = 'S'
)

// ErrMalformed is the cause of every error that reports an invalid or oversized message.
var ErrMalformed = errors.New("invalid message")

// Message is one complete message: type, length and body.
type Message []byte

// GetType returns the type byte.
func (m Message) GetType() byte { return m[0] }

// GetBody returns the bytes after the length.
func (m Message) GetBody() []byte { return m[headerBytes:] }

// SplitMessage returns the first of the complete messages in buffer, and the remainder.
func SplitMessage(buffer []byte) (Message, []byte) {
	end := 1 + binary.BigEndian.Uint32(buffer[1:])
	return buffer[:end], buffer[end:]
}

// Admitter decides whether a Reader may allocate a message. It can block.
type Admitter interface {
	AdmitMessage(messageType byte, byteCount int) error
}

// IsAllocated reports whether a message body is too long for the Reader's buffer, and so stays valid after the next call.
func IsAllocated(body []byte) bool { return len(body)+lengthBytes >= readBufferBytes }

// Reader reads messages from a stream. Each call invalidates the previously returned message.
type Reader struct {
	// MaxMessageBytes limits the length field of a message.
	MaxMessageBytes int
	// Admitter is asked before a message gets its own allocation. It may be nil.
	Admitter Admitter

	source *bufio.Reader
}

// NewReader returns a reader of source.
func NewReader(source io.Reader, maxMessageBytes int) *Reader {
	return &Reader{MaxMessageBytes: maxMessageBytes, source: bufio.NewReaderSize(source, readBufferBytes)}
}

// PeekType waits for the next message and returns its type without consuming it.
func (r *Reader) PeekType() (byte, error) {
	header, err := r.source.Peek(1)
	if err != nil {
		return 0, err
	}
	return header[0], nil
}

// PeekBufferedMessages returns the complete messages that ReadMessage would return without waiting. It consumes none.
func (r *Reader) PeekBufferedMessages() iter.Seq[Message] {
	return func(yield func(Message) bool) {
		rest, _ := r.source.Peek(r.source.Buffered()) // That many bytes are available.
		for len(rest) >= headerBytes {
			length := int(binary.BigEndian.Uint32(rest[1:]))
			if length < lengthBytes || length >= len(rest) || !yield(rest[:1+length]) {
				return
			}
			rest = rest[1+length:]
		}
	}
}

// DiscardBuffered consumes results of PeekBufferedMessages with a total size of byteCount.
func (r *Reader) DiscardBuffered(byteCount int) { _, _ = r.source.Discard(byteCount) }

// ReadMessage returns the next message. Without an Admitter, memory grows with the bytes received, not with the declared length.
// For a message that the Admitter refuses, it skips the body and returns both the header and that error.
func (r *Reader) ReadMessage() (Message, error) {
	header, err := r.source.Peek(headerBytes)
	if err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint32(header[1:]))
	if length < lengthBytes || length > r.MaxMessageBytes {
		return nil, fmt.Errorf("%w: the length %d of a message of type %q is not between %d and the limit of %d bytes",
			ErrMalformed, length, header[0], lengthBytes, r.MaxMessageBytes)
	}
	if length >= readBufferBytes && r.Admitter != nil {
		return r.readAdmittedMessage(header[0], 1+length)
	}
	if length >= readBufferBytes {
		var message bytes.Buffer
		message.Grow(min(1+length, maxPreallocatedBytes) + bytes.MinRead)
		_, err := io.CopyN(&message, r.source, int64(1+length))
		return message.Bytes(), err
	}
	message, err := r.source.Peek(1 + length)
	if err != nil {
		return nil, err
	}
	_, err = r.source.Discard(len(message))
	return message, err
}

func (r *Reader) readAdmittedMessage(messageType byte, byteCount int) (Message, error) {
	if refusal := r.Admitter.AdmitMessage(messageType, byteCount); refusal != nil {
		if _, err := r.source.Discard(byteCount); err != nil {
			return nil, err
		}
		return AppendMessage(nil, messageType), refusal
	}
	message := make(Message, byteCount)
	if _, err := io.ReadFull(r.source, message); err != nil {
		return nil, err
	}
	return message, nil
}
