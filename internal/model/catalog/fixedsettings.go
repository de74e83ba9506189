package catalog

import "strings"

// FixedSettingNames has the settings that a router's decisions depend on. A pooled connection has the defaults of its
// own login, which can be older or newer than the client's. So a session applies the values that one shard had at its start,
// and the shards of a layout must have equal defaults for them.
var FixedSettingNames = strings.Fields(`role search_path timezone datestyle intervalstyle extra_float_digits array_nulls transform_null_equals
	default_transaction_isolation default_transaction_read_only lock_timeout statement_timeout idle_in_transaction_session_timeout`)
