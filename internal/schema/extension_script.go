package schema

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"slipstream/internal/pgclient"
)

// ErrFatalScript is wrapped if the store's session has ended during an extension's script. A further attempt with the same
// Options.FatalScripts can succeed.
var ErrFatalScript = errors.New("the store's session ended during the extension's script")

// maxFatalRuns tells a script that ends its session from one that a restart of the store has interrupted.
const maxFatalRuns = 2

// FatalScripts remembers the scripts during which a session has ended, which that session cannot record. Its zero value is ready for use.
type FatalScripts struct {
	mutex sync.Mutex
	// failures has the errors of the latest consecutive runs, by extension and version.
	failures map[[2]string][]string
}

// findFailure returns why the script of the extension's version is not run again, or "".
func (f *FatalScripts) findFailure(extension *object) string {
	if f == nil {
		return ""
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if failures := f.failures[[2]string{extension.Name, extension.ExtensionVersion}]; len(failures) >= maxFatalRuns {
		return "its script ends the store's session: " + failures[0]
	}
	return ""
}

// recordRun takes nil if the session has survived.
func (f *FatalScripts) recordRun(extension *object, failure error) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.failures == nil {
		f.failures = map[[2]string][]string{}
	}
	if key := [2]string{extension.Name, extension.ExtensionVersion}; failure == nil {
		delete(f.failures, key)
	} else {
		f.failures[key] = append(f.failures[key], failure.Error())
	}
}

// runIsolatedScript calls run, which runs a script of the extension, and undoes its effects on roles.
func (r *reconciler) runIsolatedScript(ctx context.Context, extension *object, run func() error) error {
	if failure := r.options.FatalScripts.findFailure(extension); failure != "" {
		return pgclient.UnsupportedError(failure)
	}
	roles, err := pgclient.QueryValue[[]string](ctx, r.conn, "SELECT slipstream.save_roles()")
	if err != nil {
		return err
	}
	if err = run(); err != nil && r.conn.IsClosed() && !errors.Is(err, context.Canceled) {
		r.options.FatalScripts.recordRun(extension, err)
		return fmt.Errorf("%w: %s", ErrFatalScript, err.Error()) // Its SQLSTATE must not count as a failure of the definition.
	} else if err != nil {
		return err
	}
	r.options.FatalScripts.recordRun(extension, nil)
	_, err = r.conn.Exec(ctx, "SELECT slipstream.restore_roles($1)", roles)
	return err
}

// dropScriptRoles removes the roles that scripts have created, once the primary's own have arrived. Until then, another script can need them.
func (r *reconciler) dropScriptRoles(ctx context.Context) error {
	return r.exec(ctx, "SELECT slipstream.drop_script_roles()")
}
