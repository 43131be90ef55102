package gateway

import _ "embed"

var (
	//go:embed install.sql
	installSQL string
	//go:embed standby_functions.sql
	standbyFunctionsSQL string
	//go:embed locales.sql
	localesSQL string
	//go:embed sslinfo.sql
	sslinfoSQL string
	//go:embed router.sql
	routerSQL string
)

// InstallSQL returns the statements that prepare the store's database for the gateway's clients.
// They are idempotent, need the superuser, and should follow the creation of slipstream.position().
func InstallSQL() string {
	return standbyFunctionsSQL + installSQL + routerSQL + localesSQL + sslinfoSQL
}
