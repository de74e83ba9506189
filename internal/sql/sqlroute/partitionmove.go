package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// indexPartitionMoves must follow the indexing of codes. An UPDATE that moves a row to another partition fires the row triggers
// for DELETE and INSERT. The map lacks the partition keys, so every UPDATE gets those of their effects that
// refuse no statement on one shard.
func (s *schema) indexPartitionMoves(tables map[string]*catalog.Table, codes []CodeEffects) {
	for position := range codes {
		code, table := &codes[position], tables[codes[position].Table]
		if table == nil || !table.IsPartitioned && table.Root == "" ||
			code.Kind != "trigger" || code.isStatementTrigger() || slices.Contains(code.Events, catalog.EventUpdate) {
			continue
		}
		effects, _ := s.effects.collectFiredEffects(s.scanImplicitCode(code))
		key := tableEvent{table.GetRootName(), catalog.EventUpdate}
		s.effects.ofEvent[key] = append(s.effects.ofEvent[key], firedCode{effects: Effects{
			CanCatchLockTimeout:     effects.CanCatchLockTimeout,
			HasOverridableTime:      effects.HasOverridableTime,
			OverridableTimeRead:     effects.OverridableTimeRead,
			TransactionTimeRead:     effects.TransactionTimeRead,
			StatementTimeRead:       effects.StatementTimeRead,
			TransactionID:           effects.TransactionID,
			HasOverridableNotify:    effects.HasOverridableNotify,
			HasDirectNotify:         effects.HasDirectNotify,
			ReadsTimeSetting:        effects.ReadsTimeSetting,
			HasUnknownCode:          effects.HasUnknownCode || effects.sessionChange != "",
			HasShardedReferenceCode: effects.HasShardedReferenceCode || code.isShardedReferenceCode(table),
		}})
	}
}
