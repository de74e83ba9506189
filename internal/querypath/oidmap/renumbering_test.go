package oidmap_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/querypath/oidmap"
)

func TestRenumbering_TranslateColumn(t *testing.T) {
	t.Parallel()
	own := []catalog.ColumnNumbers{{OID: 7, Table: "t", ColumnCount: 3, Dropped: []int{1, 4}}}
	model := []catalog.ColumnNumbers{{OID: 8, Table: "t", ColumnCount: 3, Dropped: []int{2, 3, 6}}}
	// Column 6 was added after the read.
	for number, expected := range map[byte]byte{0: 0, 2: 1, 3: 4, 5: 5, 6: 7} {
		column := []byte{0, 0, 0, 7, 0, number}
		oidmap.NewRenumbering(own, model).TranslateColumn(column)
		require.Equal(t, []byte{0, 0, 0, 7, 0, expected}, column)
	}
	require.Nil(t, oidmap.NewRenumbering(own, own))
	model[0].ColumnCount--
	require.Nil(t, oidmap.NewRenumbering(own, model))
}
