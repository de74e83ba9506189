// Package copyformat reads and writes the text, CSV and binary formats of COPY as PostgreSQL does.
// A row is a list of values in their type's text or binary format, with nil for NULL.
package copyformat

import (
	"errors"
	"strings"
)

// Format is a value of the option FORMAT.
type Format string

// The formats.
const (
	FormatText   Format = "text"
	FormatCSV    Format = "csv"
	FormatBinary Format = "binary"
)

const (
	binarySignature = "PGCOPY\n\xff\r\n\x00"
	endMarker       = `\.`
	// escapeLetters[i] follows a backslash for controlCharacters[i].
	controlCharacters, escapeLetters = "\b\f\n\r\t\v", "bfnrtv"
)

// Options has the options that apply to both directions.
type Options struct {
	Format                   Format
	Delimiter, Quote, Escape byte
	Null                     string
	HasHeader                bool
}

// GetDefaultOptions returns PostgreSQL's defaults for format.
func GetDefaultOptions(format Format) Options {
	if format == FormatCSV {
		return Options{Format: format, Delimiter: ',', Quote: '"', Escape: '"'}
	}
	return Options{Format: format, Delimiter: '\t', Null: `\N`}
}

// Validate refuses the options that would make the data ambiguous.
func (o *Options) Validate() error {
	isCSV := o.Format == FormatCSV
	switch {
	case !isCSV && o.Format != FormatText && o.Format != FormatBinary:
		return errors.New("the COPY format must be text, csv or binary")
	case strings.ContainsAny(o.Null+string(o.Delimiter), "\r\n"):
		return errors.New("the COPY delimiter and null representation cannot use newline or carriage return")
	case !isCSV && strings.IndexByte(`\.abcdefghijklmnopqrstuvwxyz0123456789`, o.Delimiter) >= 0:
		return errors.New("the COPY delimiter cannot be a backslash, a period, a lower-case letter or a digit")
	case isCSV && o.Delimiter == o.Quote:
		return errors.New("the COPY delimiter and quote must be different")
	case strings.IndexByte(o.Null, o.Delimiter) >= 0, isCSV && strings.IndexByte(o.Null, o.Quote) >= 0:
		return errors.New("the COPY delimiter and quote must not appear in the null representation")
	}
	return nil
}
