package router

import (
	"context"
	"net"
)

func newSession(ctx context.Context, r *router, conn net.Conn) *session {
	s := &session{
		router:      r,
		client:      &clientConn{routerCtx: ctx, socket: monitoredConn{Conn: conn, scanNumber: &r.stallScanNumber}},
		request:     &requestControl{routerCtx: ctx},
		transaction: &transaction{},
		statements:  &preparedStatements{ledger: &r.plans, byName: map[string]*statement{}},
		portals:     &portalSet{byName: map[string]*portal{}},
		cursors:     cursorSet{},
	}
	s.client.conn, s.client.memory.account.Budget = &s.client.socket, r.plans.budget
	s.client.memory.account.HasPriority = s.request.hasParticipants
	s.request.ctx, s.request.cancelCtx = context.WithCancelCause(ctx)
	s.shards = &shardConnector{
		router: r, request: s.request, transaction: s.transaction, memory: &s.client.memory,
		customSettings: customSettings{registry: &r.settingRegistry}, onResultTypeChange: s.forgetDescribedVersion,
	}
	s.shards.listener = sessionListener{client: s.client, shards: s.shards, processID: &s.processID}
	s.buildComponents(r)
	return s
}

// buildComponents gives each component only components that precede it. None has the session.
func (s *session) buildComponents(r *router) {
	s.migrator = &migrator{router: r, client: s.client, request: s.request, transaction: s.transaction, shards: s.shards}
	s.preparer = &statementPreparer{view: r.View, transaction: s.transaction, shards: s.shards, migrator: s.migrator, cursors: s.cursors}
	lookups := &lookupClient{transaction: s.transaction, shards: s.shards}
	sender := &batchSender{router: r, request: s.request, transaction: s.transaction, shards: s.shards}
	s.relay = &replyRelay{client: s.client, request: s.request, transaction: s.transaction, stream: streamWatch{router: r, request: s.request}}
	s.dump = schemaDump{shards: s.shards, relay: s.relay}
	observer := &trafficObserver{router: r, transaction: s.transaction, shards: s.shards, sender: sender}
	timeSelector := &timeSelector{router: r, transaction: s.transaction, preparer: s.preparer}
	executor := &executor{
		router: r, client: s.client, transaction: s.transaction, shards: s.shards, preparer: s.preparer,
		lookups: lookups, sender: sender, relay: s.relay, observer: observer, timeSelector: timeSelector, portals: s.portals,
	}
	copier := &copyRunner{client: s.client, request: s.request, preparer: s.preparer, relay: s.relay, executor: executor}
	s.advisoryLocks = &advisoryLocks{
		view: r.View, client: s.client, request: s.request, transaction: s.transaction, shards: s.shards,
		relay: s.relay,
	}
	s.settings = &sessionSettings{router: r, client: s.client, transaction: s.transaction, shards: s.shards}
	coordinator := &commitCoordinator{
		router: r, client: s.client, request: s.request, transaction: s.transaction, portals: s.portals,
		shards: s.shards, lookups: lookups, steps: executor, advisoryLocks: s.advisoryLocks,
	}
	s.control = &transactionControl{
		router: r, client: s.client, request: s.request, transaction: s.transaction, portals: s.portals,
		shards: s.shards, migrator: s.migrator, observer: observer, advisoryLocks: s.advisoryLocks, coordinator: coordinator, cursors: s.cursors,
	}
	ddl := &ddlRunner{
		router: r, request: s.request, transaction: s.transaction, shards: s.shards, migrator: s.migrator,
		preparer: s.preparer, control: s.control,
	}
	s.dispatcher = &dispatcher{
		client: s.client, transaction: s.transaction, statements: s.statements, migrator: s.migrator, executor: executor,
		copier: copier, advisoryLocks: s.advisoryLocks, settings: s.settings, control: s.control, ddl: ddl, cursors: s.cursors,
		listener: &s.shards.listener,
	}
}
