package postgres

// A role is denied a direct login by a stored setting that preloads a library which does not exist. A role can store that for
// itself, so it needs no superuser. WAL senders ignore it, and pgrekey's sessions override it in their startup message.
const (
	DenialSetting = "local_preload_libraries"
	// DenialValue appears in the client's error.
	DenialValue = "this_shard_is_outdated_connect_to_a_pgrekey_router"
	// DenialEntry is the element of pg_db_role_setting.setconfig.
	DenialEntry = DenialSetting + "=" + DenialValue
)

// RegisterSessionSQL keeps the end of the direct sessions from ending a router's. Its commit waits for no standby.
const RegisterSessionSQL = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL synchronous_commit = off; " +
	"SET LOCAL statement_timeout = 0; SELECT pgrekey.register_routed_session()"
