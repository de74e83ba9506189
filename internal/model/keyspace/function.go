package keyspace

import (
	"bytes"
	_ "embed" // Required by go:embed.
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"github.com/twmb/murmur3"
)

// FunctionName selects the algorithm of a Function.
type FunctionName string

// The key functions of existing layouts. Every remainder is from 0 to BucketCount - 1, also for a negative dividend.
const (
	// FunctionPartitionHash is the remainder of PARTITION BY HASH, which PgDog also uses.
	FunctionPartitionHash FunctionName = "partition_hash"
	// FunctionModulo is the remainder of an integer value.
	FunctionModulo FunctionName = "modulo"
	// FunctionCRC32 is the remainder of the unsigned IEEE checksum.
	FunctionCRC32 FunctionName = "crc32"
	// FunctionMurmur3 is the remainder of the unsigned MurmurHash3_x86_32 with seed 0.
	FunctionMurmur3 FunctionName = "murmur3"
	// FunctionSignedMurmur3 is FunctionMurmur3 with the hash read as a signed 32-bit integer.
	FunctionSignedMurmur3 FunctionName = "murmur3_signed"
	// FunctionRange is the number of bounds that are not above the value. Text is compared by its bytes.
	FunctionRange FunctionName = "range"
)

// Encoding is the form in which CRC32 and Murmur3 read an integer or a uuid. Text is always UTF-8.
type Encoding string

// An integer has 8 bytes in both binary encodings, and a uuid its 16 bytes in network order.
const (
	EncodingText         Encoding = "text"
	EncodingBigEndian    Encoding = "big_endian"
	EncodingLittleEndian Encoding = "little_endian"
)

const (
	// The constants of PostgreSQL's compute_partition_hash_value for one column.
	partitionHashSeed   uint64 = 0x7A5B22367996DCFD
	partitionHashAddend uint64 = 0x49A0F4DD15E5A8E3
)

// FunctionsSQL creates, in the schema pgrekey, what the SQL of a Function calls.
//
//go:embed functions.sql
var FunctionsSQL string

// Function is the key function of a layout that pgrekey did not create. It maps
// the value of the key's only column to a bucket. The id of bucket b is b + 1,
// which leaves id 0 to NULL and to the tables without the column.
type Function struct {
	Name        FunctionName `json:"name"`
	BucketCount int          `json:"bucket_count"`
	Encoding    Encoding     `json:"encoding,omitempty"`
	// Bounds has the first value of every bucket of FunctionRange but the first, as made by encodeOrdered.
	Bounds [][]byte `json:"bounds,omitempty"`
}

// NewFunction returns the function called name for a column of columnType. bounds has
// SQL values in text format. For FunctionRange they determine the number of buckets.
func NewFunction(name FunctionName, columnType Type, bucketCount int, encoding Encoding, bounds []string) (*Function, error) {
	f := &Function{Name: name, BucketCount: bucketCount, Encoding: encoding}
	names := []FunctionName{FunctionPartitionHash, FunctionModulo, FunctionCRC32, FunctionMurmur3, FunctionSignedMurmur3, FunctionRange}
	encodings := []Encoding{EncodingText, EncodingBigEndian, EncodingLittleEndian}
	switch {
	case !slices.Contains(names, name):
		return nil, fmt.Errorf("key function %q is unknown; use one of %v", name, names)
	case columnType != TypeInteger && (name == FunctionModulo || columnType != TypeText && columnType != TypeUUID):
		return nil, fmt.Errorf("key function %s does not accept a column of type %s", name, columnType)
	case encoding != "" && !slices.Contains(encodings, encoding):
		return nil, fmt.Errorf("encoding %q is unknown; use one of %v", encoding, encodings)
	case encoding != "" && name != FunctionCRC32 && name != FunctionMurmur3 && name != FunctionSignedMurmur3:
		return nil, fmt.Errorf("key function %s has no encoding; remove it", name)
	case name != FunctionRange && len(bounds) > 0:
		return nil, fmt.Errorf("key function %s has no bounds; remove them", name)
	case bucketCount < 1:
		return nil, fmt.Errorf("the number of buckets is %d; it must be positive", bucketCount)
	case name == FunctionRange && len(bounds) != bucketCount-1:
		return nil, fmt.Errorf("%d value ranges need %d bounds, not %d; list the first value of each range but the first",
			bucketCount, bucketCount-1, len(bounds))
	}
	for index, text := range bounds {
		bound, err := parseBound(columnType, text)
		if err != nil {
			return nil, fmt.Errorf("bound %q is not a value of type %s: %w", text, columnType, err)
		}
		if index > 0 && bytes.Compare(f.Bounds[index-1], bound) >= 0 {
			return nil, fmt.Errorf("bound %q is not above bound %q; list the bounds in ascending order", text, bounds[index-1])
		}
		f.Bounds = append(f.Bounds, bound)
	}
	return f, nil
}

func parseBound(columnType Type, text string) ([]byte, error) {
	switch columnType {
	case TypeInteger:
		value, err := strconv.ParseInt(text, 10, 64)
		return encodeOrdered(value), err
	case TypeUUID:
		value, err := uuid.Parse(text)
		return value[:], err
	default:
		return []byte(text), nil
	}
}

// encodeOrdered returns bytes that compare like value.
func encodeOrdered(value int64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(value)^1<<63) //nolint:gosec // Two's complement.
}

// HashInteger returns the id of a value of TypeInteger.
func (f *Function) HashInteger(value int64) uint64 {
	var buffer [20]byte
	switch {
	case f.Name == FunctionPartitionHash:
		return (hashSeededInteger(value, partitionHashSeed)+partitionHashAddend)%uint64(f.BucketCount) + 1 //nolint:gosec // Positive.
	case f.Name == FunctionModulo:
		return f.reduceToID(value)
	case f.Name == FunctionRange:
		return f.hashEncoded(encodeOrdered(value))
	case f.Encoding == EncodingBigEndian:
		return f.hashEncoded(binary.BigEndian.AppendUint64(buffer[:0], uint64(value))) //nolint:gosec // Two's complement.
	case f.Encoding == EncodingLittleEndian:
		return f.hashEncoded(binary.LittleEndian.AppendUint64(buffer[:0], uint64(value))) //nolint:gosec // Two's complement.
	}
	return f.hashEncoded(strconv.AppendInt(buffer[:0], value, 10))
}

// HashUUID returns the id of a value of TypeUUID.
func (f *Function) HashUUID(value [uuidBytes]byte) uint64 {
	if f.isTextEncoded() {
		return f.hashEncoded([]byte(uuid.UUID(value).String()))
	}
	return f.hashEncoded(value[:])
}

// HashText returns the id of a value of TypeText.
func (f *Function) HashText(value []byte) uint64 { return f.hashEncoded(value) }

func (f *Function) isTextEncoded() bool {
	return f.Name != FunctionPartitionHash && f.Name != FunctionRange && (f.Encoding == "" || f.Encoding == EncodingText)
}

//nolint:gosec // BucketCount is positive, and the signed hash is in two's complement.
func (f *Function) hashEncoded(data []byte) uint64 {
	switch f.Name {
	case FunctionCRC32:
		return f.reduceToID(int64(crc32.ChecksumIEEE(data)))
	case FunctionMurmur3:
		return f.reduceToID(int64(murmur3.Sum32(data)))
	case FunctionSignedMurmur3:
		return f.reduceToID(int64(int32(murmur3.Sum32(data))))
	case FunctionRange:
		return uint64(sort.Search(len(f.Bounds), func(index int) bool { return bytes.Compare(f.Bounds[index], data) > 0 })) + 1
	default:
		return (hashSeededBytes(data, partitionHashSeed)+partitionHashAddend)%uint64(f.BucketCount) + 1
	}
}

func (f *Function) reduceToID(dividend int64) uint64 {
	count := int64(f.BucketCount)
	return uint64((dividend%count+count)%count) + 1 //nolint:gosec // Not negative.
}

// HashBinary hashes a value of the column in PostgreSQL's binary wire format. A nil value is NULL.
func (c Column) HashBinary(value []byte) (uint64, error) {
	hash, err := c.Type.HashBinary(value)
	switch {
	case c.Function == nil, value == nil, err != nil:
		return hash, err
	case c.Type == TypeUUID:
		return c.Function.HashUUID([uuidBytes]byte(value)), nil
	case c.Type == TypeText:
		return c.Function.HashText(value), nil
	}
	integer := int64(int8(value[0])) //nolint:gosec // Extends the sign.
	for _, next := range value[1:] {
		integer = integer<<8 | int64(next)
	}
	return c.Function.HashInteger(integer), nil
}

// formatHashExpression returns the SQL equivalent of HashBinary for the SQL expression operand.
func (c Column) formatHashExpression(operand string) string {
	f := c.Function
	if f == nil {
		return c.Type.formatHashExpression(operand)
	}
	var dividend string
	switch f.Name {
	case FunctionPartitionHash:
		call := map[Type]string{
			TypeInteger: "hashint8extended(%s::bigint, %d)", TypeText: `hashtextextended(%s::text COLLATE "C", %d)`,
			TypeUUID: "uuid_hash_extended(%s, %d)",
		}[c.Type]
		// The sum is unsigned and wraps around, which bigint cannot express.
		dividend = fmt.Sprintf("(pg_catalog.%s::numeric + %d + 18446744073709551616) %% 18446744073709551616",
			fmt.Sprintf(call, operand, partitionHashSeed), partitionHashAddend)
	case FunctionModulo:
		dividend = operand + "::bigint"
	case FunctionCRC32:
		dividend = "pgrekey.compute_crc32(" + c.formatEncodedBytes(operand) + ")"
	case FunctionMurmur3:
		dividend = "pgrekey.compute_murmur3(" + c.formatEncodedBytes(operand) + ")"
	case FunctionSignedMurmur3:
		dividend = "pgrekey.compute_murmur3(" + c.formatEncodedBytes(operand) + ") << 32 >> 32"
	case FunctionRange:
		dividend = c.formatRangeBucket(operand)
	}
	return fmt.Sprintf("COALESCE((((%s) %% %d + %[2]d) %% %[2]d)::bigint + 1, 0)", dividend, f.BucketCount)
}

func (c Column) formatEncodedBytes(operand string) string {
	switch {
	case c.Type == TypeText, c.Function.isTextEncoded():
		return "pg_catalog.convert_to(" + operand + "::text, 'UTF8')"
	case c.Type == TypeUUID:
		return "pg_catalog.uuid_send(" + operand + ")"
	case c.Function.Encoding == EncodingLittleEndian:
		return "pgrekey.encode_little_endian(" + operand + "::bigint)"
	}
	return "pg_catalog.int8send(" + operand + "::bigint)"
}

// formatRangeBucket compares bytea values, whose constants need no quoting and have no collation.
func (c Column) formatRangeBucket(operand string) string {
	ordered := c.formatEncodedBytes(operand)
	if c.Type == TypeInteger {
		ordered = "pg_catalog.int8send(" + operand + "::bigint # (-9223372036854775808)::bigint)"
	}
	elements := make([]string, len(c.Function.Bounds))
	for index, bound := range c.Function.Bounds {
		elements[index] = fmt.Sprintf("pg_catalog.decode('%x', 'hex')", bound)
	}
	return fmt.Sprintf("pg_catalog.width_bucket(%s, ARRAY[%s]::bytea[])", ordered, strings.Join(elements, ", "))
}
