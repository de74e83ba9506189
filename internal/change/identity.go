package change

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/postgres"
)

// IdentityStatusQuery describes the replica identity of table $1, relative to the columns $2 that a move needs. It returns
// the clause that restores the identity, whether the identity is sufficient, and the quoted name of a usable index or NULL.
const IdentityStatusQuery = `
WITH candidate AS (
    SELECT quote_ident(c.relname) AS name, i.indisprimary, i.indisreplident, i.indnkeyatts
    FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
    JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey[0:i.indnkeyatts - 1])
    WHERE i.indrelid = $1::text::regclass AND i.indisunique AND i.indisvalid AND i.indimmediate AND i.indpred IS NULL AND i.indexprs IS NULL
    GROUP BY 1, 2, 3, 4
    HAVING bool_and(a.attnotnull AND a.attgenerated = '') AND array_agg(a.attname::text) @> $2::text[]
)
SELECT CASE relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' ELSE coalesce(
           (SELECT 'USING INDEX ' || quote_ident(c.relname) FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
            WHERE i.indrelid = t.oid AND i.indisreplident), 'DEFAULT') END,
       -- Updates of a published table fail if its identity has a virtual column.
       relreplident = 'f' AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid AND attgenerated = 'v')
           OR EXISTS (SELECT FROM candidate WHERE relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident),
       (SELECT name FROM candidate ORDER BY indnkeyatts, name LIMIT 1)
FROM pg_class t WHERE oid = $1::text::regclass`

// FormatPublishing returns the statements that add the table, which must be new, to the publication.
// They choose its identity as the start of a move does, but inside the transaction that created it.
func (t *Table) FormatPublishing() string {
	identity, indexCreation := t.ListIdentityNames(), ""
	if !t.NeedsFullIdentity(identity) {
		indexCreation = fmt.Sprintf("IF usable_index IS NULL THEN CREATE UNIQUE INDEX %s ON %s (%s); usable_index := %s; END IF;",
			t.FormatIdentityIndexName(), t.QuotedName, postgres.FormatColumnList("", identity), postgres.QuoteLiteral(t.FormatIdentityIndexName()))
	}
	var nameLiterals []string
	for _, name := range identity {
		nameLiterals = append(nameLiterals, postgres.QuoteLiteral(name))
	}
	block := fmt.Sprintf(`DECLARE original_clause text; is_sufficient boolean; usable_index text; BEGIN
		EXECUTE %s INTO original_clause, is_sufficient, usable_index USING %s::text, ARRAY[%s]::text[];
		IF is_sufficient THEN RETURN; END IF;
		%s
		INSERT INTO pgrekey.original_identity VALUES (%[2]s, original_clause);
		EXECUTE 'ALTER TABLE ' || %[2]s || ' REPLICA IDENTITY ' || coalesce('USING INDEX ' || usable_index, 'FULL'); END`,
		postgres.QuoteLiteral(IdentityStatusQuery), postgres.QuoteLiteral(t.QuotedName), strings.Join(nameLiterals, ", "), indexCreation)
	return fmt.Sprintf("DO %s; ALTER PUBLICATION %s ADD TABLE ONLY %s", postgres.QuoteLiteral(block), PublicationName, t.QuotedName)
}
