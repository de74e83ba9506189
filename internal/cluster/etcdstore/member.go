package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// Raft randomizes the election timeout between one and two times this value.
	electionTimeoutMilliseconds   = 400
	heartbeatIntervalMilliseconds = 40
	closeTimeout                  = 500 * time.Millisecond
)

// Member is the embedded etcd server of a controller.
type Member struct {
	node       *config.Node
	controller config.Controller
	logger     *slog.Logger
	store      *Store
	// logEnd is the end of the Raft log that was on disk when the process started.
	logEnd           LogPosition
	hasUnreadableLog bool
	hasRecordedDisk  bool
	// server is nil until the member has started.
	server       atomic.Pointer[embed.Etcd]
	clientServer atomic.Pointer[grpc.Server]
	// routerHandler is nil until SetRouterHandler is called.
	routerHandler atomic.Pointer[routerHandler]
	hasHadLeader  atomic.Bool
	// deposedTerm is the last Raft term in which detectSuccessor found another leader, or 0.
	deposedTerm atomic.Uint64
	// isJoining is true from the removal of the log until the promotion of the learner.
	// The server itself knows that it is a learner only after it has replayed the log.
	isJoining    atomic.Bool
	etcdLogLevel zap.AtomicLevel
}

// NewMember prepares the member of the controller node. The other controllers
// must be able to read GetStatus at MemberStatusPath before Start can succeed.
func NewMember(node *config.Node, logger *slog.Logger) (*Member, error) {
	controller, err := node.FindController()
	if err != nil {
		return nil, err
	}
	member := &Member{node: node, controller: controller, logger: logger, etcdLogLevel: zap.NewAtomicLevelAt(zap.ErrorLevel)}
	if err := errors.Join(os.MkdirAll(node.GetDirectory(), 0o700), os.RemoveAll(member.getNodePath(trustFileName))); err != nil {
		return nil, err
	}
	if member.logEnd, err = readLogEnd(member.getDataDirectory()); err != nil {
		member.hasUnreadableLog = true
		logger.Warn("the etcd log is unreadable, so the member waits until the others can restore it", "error", err)
	}
	member.hasRecordedDisk = !member.logEnd.isEmpty() && member.checkRecordedDisk()
	if member.store, err = Open(node, logger); err != nil {
		return nil, err
	}
	member.store.member = member
	return member, nil
}

// GetStore returns the store, which Close closes.
func (m *Member) GetStore() *Store { return m.store }

// IsLeader reports whether the member believes that it is the leader, and knows of no successor.
func (m *Member) IsLeader() bool {
	server := m.server.Load()
	return server != nil && server.Server.Leader() == server.Server.MemberID() && server.Server.Term() > m.deposedTerm.Load()
}

// Wait returns nil when ctx ends, or an error when the started member stops by itself.
func (m *Member) Wait(ctx context.Context) error {
	server := m.server.Load()
	var tasks sync.WaitGroup
	defer tasks.Wait() // Close must not overlap a read of the backend.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go m.limitPeerConnections(ctx)
	tasks.Go(func() { m.recordInitialization(ctx) })
	select {
	case <-ctx.Done():
		return nil
	case <-server.Server.StopNotify():
		return m.invalidateDisk(errors.New("the etcd member has stopped; restart the controller"))
	case err := <-server.Err():
		return fmt.Errorf("the etcd member has failed; restart the controller: %w", err)
	}
}

// Close stops the member. It does not wait for the clients of other processes to disconnect.
func (m *Member) Close() {
	m.store.Close()
	server := m.server.Load()
	if server == nil {
		return
	}
	m.etcdLogLevel.SetLevel(zap.PanicLevel) // etcd logs each closed listener as an error.
	if clientServer := m.clientServer.Load(); clientServer != nil {
		clientServer.Stop()
	}
	server.Server.HardStop()
	closed := make(chan struct{})
	go func() {
		server.Close()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(closeTimeout):
	}
}

func (m *Member) getDataDirectory() string { return filepath.Join(m.node.GetDirectory(), "etcd") }

// startServer starts etcd. members matters only if the data directory is empty.
func (m *Member) startServer(members []config.Controller, mode StartMode) error {
	tlsInfo, err := m.writeTLSFiles()
	if err != nil {
		return err
	}
	settings := embed.NewConfig()
	settings.Name, settings.Dir, settings.ForceNewCluster = m.controller.Name, m.getDataDirectory(), mode == StartAlone
	if mode != StartNewCluster {
		settings.ClusterState = embed.ClusterStateFlagExisting
	}
	settings.PeerTLSInfo = tlsInfo
	settings.AdvertiseClientUrls = []url.URL{buildURL(m.controller.FormatEtcdClientAddress())}
	settings.AdvertisePeerUrls = []url.URL{buildURL(m.controller.FormatEtcdPeerAddress())}
	settings.ListenClientUrls = nil // serveClients listens instead.
	if settings.ListenPeerUrls, err = resolveURLs(m.controller.FormatEtcdPeerAddress()); err != nil {
		return err
	}
	entries := make([]string, len(members))
	for index, member := range members {
		entries[index] = member.Name + "=" + formatPeerURL(member)
	}
	settings.InitialCluster = strings.Join(entries, ",")
	settings.TickMs, settings.ElectionMs = heartbeatIntervalMilliseconds, electionTimeoutMilliseconds
	settings.MaxRequestBytes, settings.MaxTxnOps = maxRequestSize, 2*shardmap.MaxShardCount
	settings.AutoCompactionMode, settings.AutoCompactionRetention = embed.CompactorModePeriodic, "2m"
	settings.QuotaBackendBytes = 8 << 30
	// The strict check refuses changes for 5 s after any reconnection. A member replaces itself only after a quorum read.
	settings.StrictReconfigCheck, settings.MaxLearners = false, len(m.node.Controllers)
	settings.EnableGRPCGateway = false
	// Each entry of etcd becomes the message of one record, so the output keeps one format.
	logWriter := slog.NewLogLogger(m.logger.With("component", "etcd").Handler(), slog.LevelError).Writer()
	settings.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(
		zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "msg"}), zapcore.AddSync(logWriter), m.etcdLogLevel)))
	server, err := embed.StartEtcd(settings)
	if err != nil {
		return fmt.Errorf("start etcd member %s: %w", m.controller.Name, err)
	}
	m.server.Store(server)
	return m.serveClients(server)
}

// serveClients serves etcd's gRPC API until Close. etcd's own listener waits for the member's first proposal,
// which a new member often loses and repeats after 5.8 s. Two restarts in that time would leave no member that answers
// while the third is down. Raft, not that wait, makes the reads linearizable.
func (m *Member) serveClients(server *embed.Etcd) error {
	listener, err := net.Listen("tcp", m.controller.FormatEtcdClientAddress())
	if err != nil {
		return fmt.Errorf("%w; check the address and etcd_client_port of %s", err, m.controller.Name)
	}
	clientServer := v3rpc.Server(server.Server, m.node.Credentials.TrustRouters().BuildServerTLSConfig(), restrictRouterCall,
		grpc.StreamInterceptor(restrictRouterStream),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: embed.DefaultGRPCKeepAliveMinTime}))
	m.registerRouterCall(clientServer)
	m.clientServer.Store(clientServer)
	go func() { _ = clientServer.Serve(listener) }() // It returns when Close stops it.
	return nil
}

// writeTLSFiles stores the credentials where etcd, which accepts only paths, can read them.
func (m *Member) writeTLSFiles() (transport.TLSInfo, error) {
	directory, credentials := m.node.GetDirectory(), m.node.Credentials
	info := transport.TLSInfo{
		CertFile: filepath.Join(directory, "server.crt"), KeyFile: filepath.Join(directory, "server.key"),
		TrustedCAFile:  filepath.Join(directory, "ca.crt"),
		ClientCertAuth: true, ServerName: auth.ServerName, SkipClientSANVerify: true,
	}
	return info, errors.Join(
		fileutil.WriteDurably(info.CertFile, []byte(credentials.Certificate)),
		fileutil.WriteDurably(info.KeyFile, []byte(credentials.Key)),
		fileutil.WriteDurably(info.TrustedCAFile, []byte(credentials.CACertificate)))
}

func buildURL(address string) url.URL { return url.URL{Scheme: "https", Host: address} }

func formatPeerURL(controller config.Controller) string {
	return "https://" + controller.FormatEtcdPeerAddress()
}

// resolveURLs replaces a DNS name in address, because etcd listens only on IP addresses.
func resolveURLs(address string) ([]url.URL, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	return []url.URL{buildURL(resolved.String())}, nil
}
