package xlog

import "slipstream/internal/change"

const (
	managerStorage                   Manager = 2
	infoCreateFile, infoTruncateFile         = 0x10, 0x20
	imageCompressed14                        = 0x02
	truncationLocatorOffset                  = 4
)

// NewPageReader returns a Reader that omits no record, for finding the pages that the WAL changes. It also supports PostgreSQL 14.
func NewPageReader(format Format, start change.Position) *Reader {
	reader := NewReader(format, start)
	if reader.keepsAll = true; format.MajorVersion == 14 {
		reader.magic, reader.compressedFlags = pageMagic14, imageCompressed14
	}
	return reader
}

// FindResetFile returns the relation whose file the record creates or truncates.
func (r *Record) FindResetFile() (_ Locator, isFound bool) {
	switch {
	case r.Manager != managerStorage:
	case r.Info == infoCreateFile && len(r.Main) >= locatorSize:
		return parseLocator(r.Main), true
	case r.Info == infoTruncateFile && len(r.Main) >= truncationLocatorOffset+locatorSize:
		return parseLocator(r.Main[truncationLocatorOffset:]), true
	}
	return Locator{}, false
}
