package drift

import (
	"maps"
	"slices"
	"strings"
)

// catalogUse classifies the columns of a system catalog that no query of this package names. A test requires that it is complete.
type catalogUse struct {
	// implied has the columns that an object's identity, its deparsed SQL or a compared column determines.
	implied string
	// ignored has the columns that may differ between shards: physical state, and what the comment explains.
	ignored string
}

// comparedCatalogs has the catalogs that a Description or the Digests cover.
var comparedCatalogs = map[string]catalogUse{
	"pg_aggregate":    {ignored: "aggtransspace aggmtransspace"}, // Estimates for the planner.
	"pg_am":           {},
	"pg_amop":         {implied: "amoplefttype amoprighttype amopmethod"},
	"pg_amproc":       {},
	"pg_attrdef":      {},
	"pg_auth_members": {ignored: "grantor"}, // Servers have different bootstrap superusers.
	"pg_attribute": {
		implied: "attlen attbyval attalign atthasdef attislocal attinhcount",
		ignored: "attndims attcacheoff atthasmissing attmissingval attfdwoptions", // Preflight refuses foreign tables.
	},
	"pg_authid": {implied: "rolpassword"},
	"pg_cast":   {implied: "castsource casttarget"},
	"pg_class": {
		implied: "reltype relisshared relnatts relchecks relispopulated relispartition",
		ignored: `relfilenode reltablespace relpages reltuples relallvisible relallfrozen relhasindex relhasrules relhastriggers
			relhassubclass relrewrite relfrozenxid relminmxid`,
	},
	"pg_collation": {implied: "collname collencoding", ignored: "collversion"}, // collationSample stands for the version.
	"pg_constraint": {implied: `conenforced convalidated conindid confrelid conislocal coninhcount connoinherit conperiod conkey confkey
		conpfeqop conppeqop conffeqop confdelsetcols conexclop conbin`},
	"pg_conversion": {},
	"pg_database": {
		implied: "datallowconn dathasloginevt datctype datacl",
		ignored: "datistemplate datfrozenxid datminmxid dattablespace datcollversion",
	},
	"pg_db_role_setting":       {implied: "setdatabase setrole setconfig"}, // See introspect.ReadSettings.
	"pg_default_acl":           {implied: "defaclrole defaclobjtype"},
	"pg_depend":                {},
	"pg_description":           {},
	"pg_enum":                  {},
	"pg_event_trigger":         {implied: "evtname"},
	"pg_extension":             {implied: "extrelocatable extconfig extcondition", ignored: "extowner"}, // No statement sets the owner.
	"pg_foreign_data_wrapper":  {},
	"pg_foreign_server":        {},
	"pg_inherits":              {},
	"pg_init_privs":            {implied: "privtype"},
	"pg_language":              {implied: "lanname lanispl"},
	"pg_namespace":             {},
	"pg_opclass":               {implied: "opcmethod"},
	"pg_operator":              {implied: "oprname oprkind oprleft oprright oprresult"},
	"pg_opfamily":              {implied: "opfmethod"},
	"pg_parameter_acl":         {},
	"pg_partitioned_table":     {implied: "partrelid partstrat partnatts partdefid partattrs partclass partcollation partexprs"},
	"pg_policy":                {},
	"pg_publication":           {},
	"pg_publication_namespace": {implied: "pnpubid"},
	"pg_publication_rel":       {},
	"pg_index": {
		implied: "indnatts indnkeyatts indisprimary indisexclusion indimmediate indcollation indclass indoption indexprs indpred",
		ignored: "indcheckxmin indisready indislive",
	},
	"pg_proc": {implied: `proname prolang procost prorows provariadic prosupport proretset pronargs pronargdefaults proargtypes
		proallargtypes proargmodes proargnames proargdefaults protrftypes prosqlbody`},
	"pg_range":         {},
	"pg_rewrite":       {implied: "ev_qual ev_action"},
	"pg_seclabel":      {},
	"pg_sequence":      {ignored: "seqstart seqcache seqincrement seqmax seqmin"}, // pgrekey gives each shard its own values.
	"pg_shseclabel":    {},
	"pg_statistic_ext": {implied: "stxname stxkeys stxexprs"},
	"pg_transform":     {implied: "trftype trflang"},
	"pg_trigger":       {implied: "tgparentid tgconstrrelid tgconstrindid tgnargs tgattr tgqual tgoldtable tgnewtable"},
	"pg_ts_config":     {},
	"pg_ts_config_map": {},
	"pg_ts_dict":       {implied: "dictname"},
	"pg_ts_parser":     {},
	"pg_ts_template":   {},
	"pg_type":          {implied: "typname typlen typbyval typarray typalign typndims typdefault"},
	"pg_user_mapping":  {implied: "umuser umserver"},

	// Preflight refuses these objects, so only their existence counts.
	"pg_largeobject_metadata": {ignored: "lomowner lomacl"},
	"pg_subscription": {ignored: `subskiplsn subowner subenabled subbinary substream subtwophasestate subdisableonerr subpasswordrequired
		subrunasowner subfailover subconninfo subslotname subsynccommit subpublications suborigin`},
}

// stampQuery returns a text that changes whenever a Description can. Unlike ReadVersion, it also changes for other reasons.
var stampQuery = formatStampQuery()

// publicSources has a query for the public part of each catalog whose xmin only a superuser can read.
var publicSources = map[string]string{
	"pg_authid": "TABLE pg_roles", "pg_user_mapping": "TABLE pg_user_mappings", "pg_subscription": "SELECT subname FROM pg_subscription",
}

func formatStampQuery() string {
	var queries []string
	for _, name := range slices.Sorted(maps.Keys(comparedCatalogs)) {
		query := "SELECT hashtidextended(ctid, hashtext(xmin::text) + tableoid::bigint) FROM " + name
		if source, isPrivate := publicSources[name]; isPrivate {
			query = "SELECT hashtext(visible::text) FROM (" + source + ") AS visible"
		}
		queries = append(queries, query)
	}
	return "SELECT concat_ws(' ', pg_postmaster_start_time(), pg_conf_load_time(), sum(hash)) FROM (" +
		strings.Join(queries, " UNION ALL ") + ") AS catalog_row (hash)"
}

// managedStampQuery also covers the passwords.
var managedStampQuery = "SELECT concat_ws(' ', (" + stampQuery + "), sum(hashtext(xmin::text))) FROM pg_authid"
