package preflight

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// The sample of bytes is bounded by the shard counts, not by the size of the data.
const (
	// pagesPerTargetShard gives a standard error of about 3% for a shard's bytes, even if each page has one tenant.
	pagesPerTargetShard = 1024
	minSampledPageCount = 16 << 10
	maxSampledPageCount = 256 << 10
	// maxPagesPerSource bounds the random reads on one server.
	maxPagesPerSource = 32 << 10
	// A sample is divided into queries of maxPagesPerQuery, unless it has more than maxDividedFraction of its table: they would overlap.
	maxPagesPerQuery, maxDividedFraction = 2048, 0.05
	// minPagesPerTable makes the sample of a small table exact.
	minPagesPerTable = 16
	// rowsPerSampledPage thins the sample of a table with narrow rows, which bounds memory.
	rowsPerSampledPage = 4
	// minRowsPerTable is the sample size below which rows are not thinned.
	minRowsPerTable = 1024
	// pilotPageCount is the size of the sample that measures the rows per page.
	pilotPageCount = 64
	// encodedRowCount is how many sampled rows of a table are detoasted and encoded, to convert stored bytes to binary COPY bytes.
	encodedRowCount = 200
	// maxEncodedRowBytes is the stored size above which a row is not encoded.
	maxEncodedRowBytes = 1 << 20
)

// tableSize is in pages.
type tableSize struct {
	Name      string
	HeapPages float64
	// TotalPages includes the TOAST table.
	TotalPages float64
	// DiskBytes also includes the indexes.
	DiskBytes float64
	FileNode  uint32
}

func readTableSizes(ctx context.Context, conn *pgx.Conn) (map[string]tableSize, error) {
	sizes, err := introspect.QueryCatalog(ctx, conn, `
		SELECT formatted_name, pg_relation_size(oid) / page_bytes,
			(pg_relation_size(oid) + coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0)) / page_bytes, pg_total_relation_size(oid)::float8,
			pg_relation_filenode(oid)
		FROM application_relation, CAST(current_setting('block_size') AS float8) AS page_bytes
		WHERE relkind = 'r' AND pg_relation_size(oid) > 0`, pgx.RowToStructByPos[tableSize])
	if err != nil {
		return nil, fmt.Errorf("read the table sizes: %w", err)
	}
	sizesByName := make(map[string]tableSize, len(sizes))
	for _, size := range sizes {
		sizesByName[size.Name] = size
	}
	return sizesByName, nil
}

// sampledTable is a sharded table that has pages on one source.
type sampledTable struct {
	tableSize
	columns []catalog.Column
	// idExpression is the SQL of a row's id in the target layout.
	idExpression string
	// valuesExpression is a result of formatValuesExpression.
	valuesExpression string
}

func (s *source) listSampledTables(target *shardmap.Layout) (tables []sampledTable, total tableSize) {
	for _, table := range s.tables {
		if size, hasPages := s.tableSizes[table.FormatName()]; hasPages && !table.IsReference {
			key := target.TableKeys[size.Name]
			tables = append(tables, sampledTable{size, table.ListStoredColumns(), key.FormatIDExpression(""), formatValuesExpression(key)})
			total.HeapPages += size.HeapPages
			total.TotalPages += size.TotalPages
		}
	}
	return tables, total
}

// sampleSources sets the samples and the row count of each source. The ids are those of the key of target.
func sampleSources(ctx context.Context, sources []*source, target *shardmap.Layout) error {
	var clusterPages float64
	for _, source := range sources {
		_, total := source.listSampledTables(target)
		clusterPages += total.TotalPages
	}
	pageBudget := float64(min(max(pagesPerTargetShard*len(target.Shards), minSampledPageCount), maxSampledPageCount))
	err := runOnSources(ctx, sources, func(ctx context.Context, source *source) error {
		tables, total := source.listSampledTables(target)
		// Each table gets a share of the budget that is proportional to its bytes.
		budgetPerPage := min(pageBudget/clusterPages, maxPagesPerSource/total.TotalPages)
		for _, table := range tables {
			if err := source.sampleBytes(ctx, table, max(budgetPerPage*table.TotalPages, minPagesPerTable)); err != nil {
				return fmt.Errorf("sample table %s: %w", table.Name, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return sampleLoad(ctx, sources, target)
}

// sampleBytes adds a sample of at most about pageCount pages of table to s.samples.
func (s *source) sampleBytes(ctx context.Context, table sampledTable, pageCount float64) error {
	pilotFraction := min(1, pilotPageCount/table.HeapPages)
	var pilotRowCount float64
	err := s.reader.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT count(*) FROM "+table.Name+" TABLESAMPLE SYSTEM ($1)", 100*pilotFraction).Scan(&pilotRowCount)
	})
	if err != nil {
		return err
	}
	pageFraction := min(1, pageCount/table.HeapPages)
	scannedRowCount := max(pilotRowCount, 1) / pilotFraction * pageFraction
	rowFraction := min(1, max(rowsPerSampledPage*pageCount, minRowsPerTable)/scannedRowCount)
	encodedFraction := min(1, encodedRowCount/(scannedRowCount*rowFraction))

	rows, err := s.readSample(ctx, table, pageFraction, rowFraction, encodedFraction)
	if err != nil {
		return err
	}
	firstIndex := len(s.samples)
	var storedSum, copySum int64
	for _, row := range rows {
		s.samples = append(s.samples, placement.Sample{ID: row.ID, Weight: placement.Weight{Bytes: float64(row.StoredBytes)}})
		s.labels.addTenant(row.ID, row.Values)
		if row.CopyBytes > 0 {
			storedSum, copySum = storedSum+row.StoredBytes, copySum+row.CopyBytes
		}
	}
	rowsPerSample := 1 / (pageFraction * rowFraction)
	s.rowCount += float64(len(s.samples)-firstIndex) * rowsPerSample
	scale := rowsPerSample
	if storedSum > 0 {
		scale *= float64(copySum) / float64(storedSum)
	}
	// Adjacent rows of one tenant are usually on one page. They are sampled together, so their errors add up.
	var runBytes float64
	for index := firstIndex; index < len(s.samples); index++ {
		sample := &s.samples[index]
		if index > firstIndex && placement.GetTenantStart(sample.ID) != placement.GetTenantStart(s.samples[index-1].ID) ||
			(index-firstIndex)%rowsPerSampledPage == 0 {
			runBytes = 0
		}
		sample.Bytes *= scale
		sample.Variance.Bytes = sample.Bytes * (sample.Bytes*(1-pageFraction*rowFraction) + 2*runBytes*(1-pageFraction))
		runBytes += sample.Bytes
	}
	return nil
}

// sampledRow is a row of formatSampleQuery.
type sampledRow struct {
	ID                     keyspace.ID
	Values                 []string
	StoredBytes, CopyBytes int64
}

func (s *source) readSample(ctx context.Context, table sampledTable, pageFraction, rowFraction, encodedFraction float64,
) (sample []sampledRow, err error) {
	queryCount := 1
	if pageFraction <= maxDividedFraction {
		queryCount += int(pageFraction * table.HeapPages / maxPagesPerQuery)
	}
	for queryIndex := 0; queryIndex < queryCount && err == nil; queryIndex++ {
		err = s.reader.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			rows, _ := conn.Query(ctx, formatSampleQuery(table), 100*pageFraction/float64(queryCount), rowFraction, encodedFraction)
			part, err := pgx.CollectRows(rows, pgx.RowToStructByPos[sampledRow]) // It is nil after an error.
			sample = append(sample, part...)
			return err
		})
	}
	return sample, err
}

// formatSampleQuery returns a query for the id, the key values, the stored bytes and the binary
// COPY bytes (or 0) of a sample of rows. Its parameters are the percentage of the
// pages, the fraction of their rows, and the fraction of those rows to encode.
func formatSampleQuery(table sampledTable) string {
	// Binary COPY has 2 bytes for each row and 4 for each field. record_send has 4 and 8.
	copyOverhead := 2 + 4*len(table.columns)
	names := make([]string, len(table.columns))
	sizes := make([]string, len(table.columns))
	for index, column := range table.columns {
		names[index] = pgx.Identifier{column.Name}.Sanitize()
		sizes[index] = "pg_column_size(" + names[index] + ")" // Does not read the TOAST table.
		if column.UsesTextFormat {
			names[index] = "ROW(" + names[index] + ")::text"
		}
	}
	stored := fmt.Sprintf("(%d::bigint + coalesce(%s, 0))", copyOverhead, strings.Join(sizes, ", 0) + coalesce("))
	return fmt.Sprintf(`SELECT %s, %[6]s, %[2]s,
		CASE WHEN random() < $3 AND %[2]s < %[3]d THEN octet_length(record_send(ROW(%s))) - %d ELSE 0 END
		FROM %[7]s TABLESAMPLE SYSTEM ($1) WHERE random() < $2`,
		table.idExpression, stored, maxEncodedRowBytes, strings.Join(names, ", "), copyOverhead, table.valuesExpression, table.Name)
}
