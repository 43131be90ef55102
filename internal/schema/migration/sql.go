package migration

import (
	"embed"

	"slipstream/internal/schema/script"
)

//go:embed sql
var sqlFiles embed.FS

func readSQL(names ...string) string { return script.Read(sqlFiles, names...) }
