package backfill

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
	"google.golang.org/protobuf/proto"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

const (
	// spillFileBytes is the size from which a spillQueue starts another file. A file's space is released when all of it has been read.
	spillFileBytes = 64 << 20
	// A record is a header, the encoded request without its rows, and the rows. The header has the two lengths and their data's checksum.
	spillHeaderBytes = 12
)

var (
	errNoSpillSpace = errors.New("the disk has no spare space for spilled rows")
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
)

// spillQueue is a FIFO queue of requests in unlinked files. It is not durable: the blocks of a lost
// request remain missing on the destination, so a later pass reads them. It has one producer and one consumer.
type spillQueue struct {
	budget *Budget

	mutex    sync.Mutex
	files    []*spillFile
	isClosed bool
}

// spillFile has unread records from readOffset to writeOffset.
type spillFile struct {
	*os.File
	readOffset, writeOffset int64
}

// pushRequest appends request, whose buffers remain the caller's. It returns the size of the record.
func (q *spillQueue) pushRequest(request *shufflepb.LoadRowsRequest) (recordBytes int64, err error) {
	rows := request.GetRows()
	request.Rows = nil
	head, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, spillHeaderBytes), request)
	if request.Rows = rows; err != nil {
		return 0, err
	}
	binary.BigEndian.PutUint32(head, uint32(len(head)-spillHeaderBytes)) //nolint:gosec // A request is below 2 GB.
	binary.BigEndian.PutUint32(head[4:], uint32(len(rows)))              //nolint:gosec // A request is below 2 GB.
	binary.BigEndian.PutUint32(head[8:], computeChecksum(head[spillHeaderBytes:], rows))
	if recordBytes = int64(len(head) + len(rows)); !q.budget.hasSpillSpace(recordBytes) {
		return 0, errNoSpillSpace
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
	file, err := q.openLastFile()
	if err == nil {
		_, err = file.WriteAt(head, file.writeOffset)
	}
	if err == nil {
		_, err = file.WriteAt(rows, file.writeOffset+int64(len(head)))
	}
	if err != nil {
		return 0, err
	}
	file.writeOffset += recordBytes
	q.budget.spillFileBytes.Add(recordBytes)
	return recordBytes, nil
}

func computeChecksum(encoded, rows []byte) uint32 {
	return crc32.Update(crc32.Checksum(encoded, castagnoliTable), castagnoliTable, rows)
}

func (q *spillQueue) openLastFile() (*spillFile, error) {
	if q.isClosed {
		return nil, os.ErrClosed
	} else if count := len(q.files); count > 0 && q.files[count-1].writeOffset < spillFileBytes {
		return q.files[count-1], nil
	}
	file, err := os.CreateTemp(q.budget.spillDirectory, "backfill-*.tmp")
	if err != nil {
		return nil, err
	} else if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	q.files = append(q.files, &spillFile{File: file})
	return q.files[len(q.files)-1], nil
}

// popRequest removes the first request, which must exist. It calls admit with the size of the record before it allocates the request,
// whose rows are from pool.Get.
func (q *spillQueue) popRequest(admit func(recordBytes int64) error) (*shufflepb.LoadRowsRequest, error) {
	q.mutex.Lock()
	file, unreadBytes := q.files[0], q.files[0].writeOffset-q.files[0].readOffset
	q.mutex.Unlock()
	var header [spillHeaderBytes]byte
	if _, err := file.ReadAt(header[:], file.readOffset); err != nil {
		return nil, err
	}
	encodedBytes, rowBytes := int64(binary.BigEndian.Uint32(header[:])), int64(binary.BigEndian.Uint32(header[4:]))
	recordBytes := spillHeaderBytes + encodedBytes + rowBytes
	if recordBytes > unreadBytes {
		return nil, fmt.Errorf("the record at offset %d has %d bytes, but only %d were written", file.readOffset, recordBytes, unreadBytes)
	} else if err := admit(recordBytes); err != nil {
		return nil, err
	}
	encoded, rows := make([]byte, encodedBytes), pool.Get(int(rowBytes))
	_, encodedErr := file.ReadAt(encoded, file.readOffset+spillHeaderBytes)
	_, rowsErr := file.ReadAt(rows, file.readOffset+spillHeaderBytes+encodedBytes)
	if err := errors.Join(encodedErr, rowsErr); err != nil {
		return nil, err
	} else if computeChecksum(encoded, rows) != binary.BigEndian.Uint32(header[8:]) {
		return nil, fmt.Errorf("the record at offset %d has a wrong checksum", file.readOffset)
	}
	request := &shufflepb.LoadRowsRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return nil, err
	}
	request.Rows = rows

	q.mutex.Lock()
	defer q.mutex.Unlock()
	if file.readOffset += recordBytes; file.readOffset == file.writeOffset {
		q.closeFirstFile()
	}
	return request, nil
}

func (q *spillQueue) closeFirstFile() {
	_ = q.files[0].Close() // Its content is not needed.
	q.budget.spillFileBytes.Add(-q.files[0].writeOffset)
	q.files = q.files[1:]
}

// discardRequests releases all files, and makes pushRequest fail. Only the consumer may call it.
func (q *spillQueue) discardRequests() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isClosed = true; len(q.files) > 0; {
		q.closeFirstFile()
	}
}
