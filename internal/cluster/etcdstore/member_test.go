package etcdstore_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore/etcdstoretest"
)

func TestMember_Start_KeepsAnUnreadableLog(t *testing.T) {
	t.Parallel()
	node := etcdstoretest.CreateNode(t)
	path := filepath.Join(node.GetDirectory(), "etcd", "member", "wal", "0000000000000000-0000000000000000.wal")
	// A frame of 8 bytes that is not a record.
	content := append([]byte{8, 0, 0, 0, 0, 0, 0, 0}, "\xff\xff\xff\xff\xff\xff\xff\xff"...)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))

	member, err := etcdstore.NewMember(node, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer member.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	startErr := member.Start(ctx)
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Len(t, stored, len(content), "the log was replaced")
	require.ErrorIs(t, startErr, context.DeadlineExceeded)
}
