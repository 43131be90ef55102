package schema

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"slipstream/internal/notify"
	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

const reloadPollInterval = 5 * time.Millisecond

// ConfigurationFile is the store's postgresql.conf. The primary's server settings go there, so that PostgreSQL
// itself gives them their precedence and passes them to running sessions. Names are in lower case.
type ConfigurationFile interface {
	// GetSettings returns the settings that the file has whenever the store starts.
	GetSettings() map[string]string
	// WriteConfiguration replaces the file with one that has those settings, overridden by added.
	WriteConfiguration(added map[string]string) error
}

// isStarting reports whether the reconciliation is that of ApplyOptions, which precedes the first reader of a started store.
func (r *reconciler) isStarting() bool {
	database := r.findChangedDatabase()
	return database != nil && database.received == nil
}

func (r *reconciler) findChangedDatabase() *object {
	if database := r.objects[description.ObjectKey{Class: description.ClassDatabase}]; database != nil && slices.Contains(r.changed, database) {
		return database
	}
	return nil
}

// reconcileConfiguration follows the settings of the database. A seed leaves them to ApplyOptions.
func (r *reconciler) reconcileConfiguration(ctx context.Context) error {
	database := r.findChangedDatabase()
	if database == nil {
		return nil
	}
	isStarting := r.isStarting()
	if r.isSeeding || isStarting {
		if err := r.pinSuperuserSettings(ctx); err != nil || r.isSeeding {
			return err
		}
		// The operator may have installed a locale, or overridden the setting.
		if _, err := r.conn.Exec(ctx, `
			SELECT slipstream.set_role_settings(array_agg(store_oid ORDER BY store_oid, n), array_agg(setting ORDER BY store_oid, n), $1)
			FROM slipstream.object LEFT JOIN jsonb_array_elements_text(definition -> 'settings') WITH ORDINALITY s(setting, n) ON true
			WHERE class = 'role' AND store_oid IN (SELECT role_oid FROM slipstream.rejected_setting)`, r.listOverriddenSettings()); err != nil {
			return err
		}
	}
	if isStarting || !slices.Equal(database.Settings, database.previous.Settings) {
		if err := r.storeRoleSettings(ctx, map[string][]string{ReaderRole: database.Settings}); err != nil {
			return err
		}
	}
	if isStarting || !reflect.DeepEqual(database.ServerSettings, database.previous.ServerSettings) {
		if err := r.setServerSettings(ctx, database.ServerSettings); err != nil {
			return fmt.Errorf("follow the primary's server settings: %w", err)
		}
	}
	return nil
}

func (r *reconciler) listOverriddenSettings() []string {
	return append([]string{}, r.options.OverriddenSettings...)
}

// storeRoleSettings replaces the defaults of those roles that the store has.
func (r *reconciler) storeRoleSettings(ctx context.Context, settingsByRoleName map[string][]string) error {
	var roles, settings []string
	for name, roleSettings := range settingsByRoleName {
		for _, setting := range choose(len(roleSettings) == 0, []string{""}, roleSettings) {
			roles, settings = append(roles, sqltext.QuoteIdentifier(name)), append(settings, setting)
		}
	}
	if len(roles) == 0 {
		return nil
	}
	_, err := r.conn.Exec(ctx, "SELECT slipstream.set_role_settings(ARRAY(SELECT to_regrole(unnest($1::text[]))), $2, $3)", roles, settings, r.listOverriddenSettings())
	return err
}

func (r *reconciler) pinSuperuserSettings(ctx context.Context) error {
	var ownSettings map[string]string
	if r.options.ConfigurationFile != nil {
		ownSettings = r.options.ConfigurationFile.GetSettings()
	}
	_, err := r.conn.Exec(ctx, "SELECT slipstream.pin_superuser_settings($1)", ownSettings)
	return err
}

// setServerSettings is not undone by a rollback. Apply then repeats the change, or the store starts again with its own file.
func (r *reconciler) setServerSettings(ctx context.Context, settings []description.ServerSetting) error {
	if r.options.ConfigurationFile == nil {
		return nil
	}
	var names []string
	var values []*string
	for _, setting := range settings {
		names, values = append(names, setting.Name), append(values, setting.Value)
	}
	accepted := map[string]string{}
	var name, value string
	rows, _ := r.conn.Query(ctx, "SELECT * FROM slipstream.accept_server_settings($1, $2, $3)", names, values, r.listOverriddenSettings())
	if _, err := pgx.ForEachRow(rows, []any{&name, &value}, func() error {
		accepted[name] = value
		return nil
	}); err != nil {
		return err
	}
	if err := r.options.ConfigurationFile.WriteConfiguration(accepted); err != nil {
		return err
	}
	return r.reloadConfiguration(ctx)
}

// reloadConfiguration returns when this session has reloaded. The server reloads first, and then signals all sessions.
func (s session) reloadConfiguration(ctx context.Context) error {
	previous, err := pgclient.QueryValue[time.Time](ctx, s.conn, "SELECT pg_conf_load_time() FROM pg_reload_conf()")
	for loadedAt := previous; err == nil && loadedAt.Equal(previous) && notify.Sleep(ctx, reloadPollInterval); {
		loadedAt, err = pgclient.QueryValue[time.Time](ctx, s.conn, "SELECT pg_conf_load_time()")
	}
	return cmp.Or(err, ctx.Err())
}
