package shufflepb

// A heap block whose rows are too large for one request is sent in parts. A BlockInterval with negative bounds
// stands for some item offsets of one block. The destination replaces them with the block once it has them all.

const (
	// itemsPerBlock exceeds the offset of any row, also in a block of 32 kB.
	itemsPerBlock = 2048
	maxBlockCount = 1 << 32
)

// GetItems returns the interval that stands for all items of the blocks of i. Within a block, the items are in the order of their offsets.
func (i *BlockInterval) GetItems() *BlockInterval {
	return &BlockInterval{First: -1 - min(i.GetEnd(), maxBlockCount)*itemsPerBlock, End: -1 - min(i.GetFirst(), maxBlockCount)*itemsPerBlock}
}

// IsItems reports whether i stands for a part of one block.
func (i *BlockInterval) IsItems() bool { return i.GetFirst() < 0 }

// GetBlock returns the block of an interval with IsItems.
func (i *BlockInterval) GetBlock() *BlockInterval {
	block := (-2 - i.GetFirst()) / itemsPerBlock
	return &BlockInterval{First: block, End: block + 1}
}
