// Package walpos defines a position in the WAL. Unlike pglogrepl, it depends on no connection API.
package walpos

import (
	"database/sql/driver"
	"fmt"
)

// LSN is a value of PostgreSQL's type pg_lsn.
type LSN uint64

// ParseLSN parses the text format of pg_lsn.
func ParseLSN(text string) (LSN, error) {
	var high, low uint32
	if _, err := fmt.Sscanf(text, "%X/%X", &high, &low); err != nil {
		return 0, fmt.Errorf("parse LSN %q: %w", text, err)
	}
	return LSN(high)<<32 | LSN(low), nil
}

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint64(l>>32), uint64(l&0xffffffff)) }

// Value implements driver.Valuer.
func (l LSN) Value() (driver.Value, error) { return l.String(), nil }

// Scan implements sql.Scanner. NULL is an error.
func (l *LSN) Scan(value any) (err error) {
	switch value := value.(type) {
	case uint64:
		*l = LSN(value)
	case string:
		*l, err = ParseLSN(value)
	case []byte:
		*l, err = ParseLSN(string(value))
	default:
		err = fmt.Errorf("cannot scan a value of type %T as an LSN", value)
	}
	return err
}
