// Package workload seeds the example schema and sends an invoicing service's traffic to it,
// recording every request and reply.
package workload

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The shard keys of the example schema, as values of --key.
const (
	OldKey = "customer_id"
	NewKey = "tenant_id,account_id"
)

// A block is a run of consecutive ids that belongs to one tenant. It interleaves
// two accounts and several customers, so that the rows of one list query are on
// several shards of the other layout. A stripe is a run of blocks, of which each
// whale owns one. A whale is a tenant with a single customer.
const (
	blockRowCount = 64
	whaleCount    = 3
	// A customer has rows in both accounts of its block.
	defaultBlockCustomerCount = 2
	maxBlockCustomerCount     = blockRowCount / 2
	// defaultOrdinaryBlockCount is the number of other tenants' blocks in a stripe.
	defaultOrdinaryBlockCount = 47
	maxTenantCount            = 1000 // Without the whales.

	// hotShardFactor is the load of the whales' old shard relative to each other old shard.
	hotShardFactor = 4
	tenantSkew     = 0.6
	rowSkew        = 0.8

	// One invoice in lineInterval is seeded with lines. The interval is odd, so that every account has some.
	lineInterval = 5
	lineCount    = 2
)

// Dataset is the seeded rows of a cluster on OldKey. It is a pure function of
// its parameters, so several processes can each build the same one. Seeded ids
// are negative and therefore never collide with a sequence's values.
type Dataset struct {
	shape              Shape
	stripeCount        int64
	ordinaryBlockCount int64
	blockCustomerCount int64
	tenantCount        int64
	layout             *shardmap.Layout
	hashKey            func(customerID int64) uint64
	whaleCustomers     [whaleCount]int64
}

// NewDataset returns a dataset of at least byteCount logical bytes for shardCount old shards.
func NewDataset(shape Shape, byteCount int64, shardCount int) (*Dataset, error) {
	return DatasetOptions{Shape: shape, ByteCount: byteCount, ShardCount: shardCount}.CreateDataset()
}

// DatasetOptions has the parameters of a Dataset.
type DatasetOptions struct {
	Shape Shape
	// ByteCount is the minimum logical size.
	ByteCount  int64
	ShardCount int
	// LargestShardFactor is the approximate size of the whales' shard relative to each other one. 0 gives each whale 2% of the rows.
	LargestShardFactor float64
	// HasSmallCustomers gives each customer but the whales 2 invoices instead of 32.
	HasSmallCustomers bool
	// IsAttached places the rows by keyspace.FunctionPartitionHash, instead of as the first layout of a managed cluster.
	IsAttached bool
}

// CreateDataset returns the dataset that the options describe.
func (o DatasetOptions) CreateDataset() (*Dataset, error) {
	layout, err := placement.CreateUniformLayout(1, o.ShardCount, []string{OldKey}, nil)
	if err != nil {
		return nil, err
	}
	if o.IsAttached {
		function, err := keyspace.NewFunction(keyspace.FunctionPartitionHash, keyspace.TypeInteger, o.ShardCount, "", nil)
		if err != nil {
			return nil, err
		}
		return o.createForLayout(buildBucketLayout(function), function.HashInteger)
	}
	return o.createForLayout(layout, keyspace.HashInteger)
}

// NewAttachedDataset is NewDataset for old shards that have the buckets of function, one each.
func NewAttachedDataset(shape Shape, byteCount int64, function *keyspace.Function) (*Dataset, error) {
	return DatasetOptions{Shape: shape, ByteCount: byteCount}.createForLayout(buildBucketLayout(function), function.HashInteger)
}

func buildBucketLayout(function *keyspace.Function) *shardmap.Layout {
	layout := &shardmap.Layout{Shards: make([]string, function.BucketCount)}
	for bucket := range function.BucketCount {
		layout.LowerBounds, layout.RangeShards = append(layout.LowerBounds, keyspace.ID(bucket+1)), append(layout.RangeShards, bucket)
	}
	return layout
}

func (o DatasetOptions) createForLayout(layout *shardmap.Layout, hashKey func(int64) uint64) (*Dataset, error) {
	if err := o.Shape.Validate(); err != nil {
		return nil, err
	}
	if o.ByteCount <= 0 {
		return nil, fmt.Errorf("the size of the dataset is %d bytes; it must be positive", o.ByteCount)
	}
	d := &Dataset{
		shape: o.Shape, ordinaryBlockCount: defaultOrdinaryBlockCount, blockCustomerCount: defaultBlockCustomerCount,
		layout: layout, hashKey: hashKey,
	}
	if o.LargestShardFactor != 0 {
		if o.LargestShardFactor <= 1 {
			return nil, fmt.Errorf("the factor of the largest shard is %g; it must be above 1", o.LargestShardFactor)
		}
		d.ordinaryBlockCount = int64(math.Ceil(whaleCount * float64(o.ShardCount) / (o.LargestShardFactor - 1)))
	}
	if o.HasSmallCustomers {
		d.blockCustomerCount = maxBlockCustomerCount
	}
	stripeBytes := d.countStripeBlocks() * blockRowCount * o.Shape.GetRowBytes()
	d.stripeCount = (o.ByteCount + stripeBytes - 1) / stripeBytes
	d.tenantCount = min(maxTenantCount, d.stripeCount*d.ordinaryBlockCount)
	customerID := d.blockCustomerCount * d.stripeCount * d.countStripeBlocks() // The highest ordinary customer.
	for whaleIndex := range d.whaleCustomers {
		customerID = d.FindCustomer(0, customerID+1)
		d.whaleCustomers[whaleIndex] = customerID
	}
	return d, nil
}

func (d *Dataset) countStripeBlocks() int64 { return whaleCount + d.ordinaryBlockCount }

// FindShardIndex returns the index of the old shard of customerID.
func (d *Dataset) FindShardIndex(customerID int64) int {
	return d.layout.FindShardIndex(keyspace.ID(d.hashKey(customerID))) //nolint:gosec // Two's complement.
}

// FindCustomer returns the lowest customer id from firstID on that belongs to the old shard at shardIndex.
func (d *Dataset) FindCustomer(shardIndex int, firstID int64) int64 {
	for d.FindShardIndex(firstID) != shardIndex {
		firstID++
	}
	return firstID
}

// CountRows returns the number of seeded invoices.
func (d *Dataset) CountRows() int64 { return d.stripeCount * d.countStripeBlocks() * blockRowCount }

// GetKey returns the key of the seeded invoice id, which is from -CountRows() to -1.
func (d *Dataset) GetKey(id int64) history.Key {
	rowIndex := id + d.CountRows()
	block := rowIndex / blockRowCount
	key := history.Key{
		Number: id, ID: id, AccountID: 2*block + rowIndex%2 + 1, CustomerID: d.blockCustomerCount*block + rowIndex/2%d.blockCustomerCount + 1,
	}
	if offset := block % d.countStripeBlocks(); offset < whaleCount {
		key.TenantID, key.CustomerID = offset+1, d.whaleCustomers[offset]
	} else {
		key.TenantID = whaleCount + 1 + (block/d.countStripeBlocks()*d.ordinaryBlockCount+offset-whaleCount)%d.tenantCount
	}
	return key
}

// GetValue returns the seeded value of invoice id.
func (d *Dataset) GetValue(id int64) history.Value {
	var buffer [widePayloadBytes + 256]byte
	value := history.Value{
		Version: 1, Total: -id, BodyDigest: history.DigestBody(d.shape.appendPayload(buffer[:0], id)), LineDigest: history.DigestLines(0, 0),
	}
	if d.shape.hasSeededLines(id) {
		value.LineDigest = history.DigestLines(lineCount, value.Total)
	}
	return value
}

// splitTotal returns the amounts of the lines of an invoice, which add up to total.
func splitTotal(total int64) [lineCount]int64 { return [lineCount]int64{total / 3, total - total/3} }

// ComputeWhaleShare returns the whales' share of the requests to shardCount old shards.
func ComputeWhaleShare(shardCount int) float64 {
	return float64(hotShardFactor-1) / float64(shardCount+hotShardFactor-1)
}

// sampleKey returns the key of a seeded row, Zipfian over tenants and then over the
// tenant's rows. If isCold is set, the row is instead uniform over the tenant's colder half.
func (d *Dataset) sampleKey(random *rand.Rand, isCold, omitsWhales bool) history.Key {
	sampleRow := func(blockCount int64) (blockRank, offset int64) {
		rowCount := blockCount * blockRowCount
		rank := sampleZipf(random, rowCount, rowSkew)
		if isCold {
			rank = rowCount/2 + random.Int64N(rowCount/2)
		}
		return rank % blockCount, rank / blockCount // Consecutive ranks are in different accounts.
	}
	var block, offset int64
	if random.Float64() < ComputeWhaleShare(len(d.layout.Shards)) && !omitsWhales {
		block, offset = sampleRow(d.stripeCount)
		block = block*d.countStripeBlocks() + random.Int64N(whaleCount)
	} else {
		tenantIndex := sampleZipf(random, d.tenantCount, tenantSkew)
		block, offset = sampleRow((d.stripeCount*d.ordinaryBlockCount - tenantIndex + d.tenantCount - 1) / d.tenantCount)
		block = block*d.tenantCount + tenantIndex
		block = block/d.ordinaryBlockCount*d.countStripeBlocks() + whaleCount + block%d.ordinaryBlockCount
	}
	return d.GetKey(block*blockRowCount + offset - d.CountRows())
}

// sampleZipf returns a rank below count with a probability close to proportional
// to (rank+1)^-skew. math/rand's generator requires a skew above 1.
func sampleZipf(random *rand.Rand, count int64, skew float64) int64 {
	exponent := 1 - skew
	position := math.Pow(1+random.Float64()*(math.Pow(float64(count+1), exponent)-1), 1/exponent)
	return min(int64(position)-1, count-1)
}
