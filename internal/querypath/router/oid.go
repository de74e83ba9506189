package router

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/oidmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// Everything between the client and a participant has the client's OIDs of
// types and relations. This file translates them at the participant.

// minOIDMapAge limits how often the objects of one shard are read.
const minOIDMapAge = time.Second

type cachedOIDMap struct {
	*oidmap.Map
	readTime time.Time
	// schemaVersion is that of the shard map whose TableVersions the OIDs include.
	schemaVersion int64
}

// loadOIDMap sets p.oids, on an idle connection. A catalog statement can name any new object, so it needs a recent map.
func (p *participant) loadOIDMap(usesCatalog bool) error {
	if value, isCached := p.shards.router.oidMaps.Load(p.shard); isCached {
		cached := value.(*cachedOIDMap)
		isRecent := !usesCatalog && !cached.IsIncomplete() || time.Since(cached.readTime) < minOIDMapAge
		if isRecent && cached.schemaVersion == p.shards.router.View.GetState().Map.SchemaVersion {
			p.oids = (*oidTranslator)(cached.Map)
			return nil
		}
	}
	oids, err := p.shards.router.readOIDMap(p.shard, p.connection)
	p.oids = (*oidTranslator)(oids)
	return err
}

// readOIDMap replaces the cached map of shard.
func (r *router) readOIDMap(shard string, connection *pool.Connection) (*oidmap.Map, error) {
	shardMap := r.View.GetState().Map
	values, err := connection.Query(oidmap.ObjectsSQL)
	if err != nil {
		return nil, classifyPoolError(err)
	}
	oids, err := oidmap.ParseObjects(values[0], shardMap.TableVersions)
	if err == nil {
		oids.Renumbering = r.renumberings.getPointer(shard)
		r.oidMaps.Store(shard, &cachedOIDMap{Map: oids, readTime: time.Now(), schemaVersion: shardMap.SchemaVersion})
	}
	return oids, err
}

// canReturnOIDs reports whether the portal's rows may need a translation, and so their description.
func (p *portal) canReturnOIDs() bool {
	st := p.statement
	return st.plan.UsesCatalog ||
		(st.rowDescription == nil || st.canReturnEmbeddedOIDs) && slices.Contains(p.arguments.ResultFormats, pgwire.FormatBinary)
}

// readReply is readMessage for the statement of bound, with the client's OIDs.
func (p *participant) readReply(bound *portal) pgwire.Message {
	for message := p.readMessage(); message != nil; message = p.readMessage() {
		switch message.GetType() {
		case pgwire.TypeRowDescription:
			if p.columns = p.oids.translateDescription(message, bound.statement.plan.UsesCatalog); p.hidesDescription {
				continue
			}
		case pgwire.TypeNoData:
			if p.hidesDescription {
				continue
			}
		case pgwire.TypeDataRow:
			if p.columns != nil {
				return p.oids.translateRow(message, p.columns, bound.statement.plan.UsesCatalog)
			}
		}
		return message
	}
	return nil
}
