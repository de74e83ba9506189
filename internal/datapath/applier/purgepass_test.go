package applier

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// purgeModel runs a purgePass as the purger does, on tables whose blocks have the source of one stale row, or "".
type purgeModel struct {
	t           *testing.T
	pass        purgePass
	checkpoint  []byte
	tables      [][]string
	fileNodes   []uint32
	generations map[string]int64
	// lastGeneration is the greatest of any source, and scannedCount the number of blocks that were read.
	lastGeneration, scannedCount int64
}

func newPurgeModel(t *testing.T, blockCounts ...int) *purgeModel {
	m := &purgeModel{t: t, checkpoint: []byte("{}"), generations: map[string]int64{}}
	for _, blockCount := range blockCounts {
		m.tables, m.fileNodes = append(m.tables, make([]string, blockCount)), append(m.fileNodes, 1)
	}
	return m
}

func (m *purgeModel) beginGeneration(source string) {
	m.lastGeneration++
	m.generations[source] = m.lastGeneration
}

func (m *purgeModel) runStep() {
	m.pass.setMembers(m.generations, func(string) bool { return true })
	if finished := m.pass.listFinishedSources(); len(finished) > 0 || len(m.generations) == 0 {
		for _, source := range finished {
			require.NotContains(m.t, slices.Concat(m.tables...), source, "pass %+v", m.pass)
			delete(m.generations, source)
		}
		return
	}
	blocks := m.tables[m.pass.Next.TableIndex]
	if fileNode := m.fileNodes[m.pass.Next.TableIndex]; !m.pass.isMeasured || m.pass.Next.FileNode != fileNode {
		m.pass.recordTableSize(fileNode, int64(len(blocks)))
	}
	endBlock := min(m.pass.Next.Block+2, m.pass.blockCount)
	for block := m.pass.Next.Block; block < endBlock; block++ {
		blocks[block], m.scannedCount = "", m.scannedCount+1
	}
	m.pass.recordChunk(endBlock, len(m.tables))
}

func TestPurgePass_SharesOneCycleAmongSources(t *testing.T) {
	t.Parallel()
	m := newPurgeModel(t, 1000)
	for sourceIndex := range 10 {
		m.beginGeneration(fmt.Sprint(sourceIndex))
		m.runStep()
	}
	for len(m.generations) > 0 {
		m.runStep()
	}
	require.EqualValues(t, 1000+9*2, m.scannedCount)
}

func TestPurgePass_MissesNoRowDespiteRewritesAndRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		m, random := newPurgeModel(t, 6, 0, 3), rand.New(rand.NewPCG(seed, 0))
		for range 200 {
			m.injectEvent(random)
			m.runStep()
		}
		for stepCount := 0; len(m.generations) > 0; stepCount++ {
			require.Less(t, stepCount, 200, "seed %d", seed)
			m.runStep()
		}
	}
}

func (m *purgeModel) injectEvent(random *rand.Rand) {
	var err error
	tableIndex := random.IntN(len(m.tables))
	switch blocks := m.tables[tableIndex]; random.IntN(16) {
	case 0: // The source has a row in a free block and one in a new block.
		source := fmt.Sprint(random.IntN(3))
		if block := random.IntN(len(blocks) + 1); block < len(blocks) && blocks[block] == "" {
			blocks[block] = source
		}
		m.tables[tableIndex] = append(m.tables[tableIndex], source)
		m.beginGeneration(source)
	case 1:
		m.fileNodes[tableIndex]++
		random.Shuffle(len(blocks), func(left, right int) { blocks[left], blocks[right] = blocks[right], blocks[left] })
	case 2:
		m.checkpoint, err = json.Marshal(m.pass)
	case 3:
		m.pass = purgePass{}
		err = json.Unmarshal(m.checkpoint, &m.pass)
	}
	require.NoError(m.t, err)
}
