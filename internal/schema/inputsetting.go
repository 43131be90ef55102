package schema

import (
	"cmp"
	"context"
	"slices"
	"strings"
)

// inputSettings change the meaning of a function's body, which each session parses anew, or of a time zone's abbreviation.
// Apply has fixed values of them, so it must evaluate no expression that gives another result under one of the primary's.
var inputSettings = []string{
	"array_nulls", "datestyle", "intervalstyle", "lc_monetary", "standard_conforming_strings", "timezone", "timezone_abbreviations", "transform_null_equals",
}

// followInputSettings adds the payload's values of inputSettings to slipstream.input_setting, and then removes the indexes
// and refuses the tables that depend on one. Only a start forgets the values that the primary no longer has.
func (r *reconciler) followInputSettings(ctx context.Context) (err error) {
	owners := r.changed
	if r.isStarting() {
		owners, err = r.load(ctx, "class IN ('database', 'role')")
		if err = cmp.Or(err, r.exec(ctx, "DELETE FROM slipstream.input_setting")); err != nil {
			return err
		}
	}
	names, values := listInputSettings(owners)
	if len(names) == 0 {
		return nil
	}
	result, err := r.conn.Exec(ctx, "INSERT INTO slipstream.input_setting SELECT * FROM unnest($1::text[], $2::text[]) ON CONFLICT DO NOTHING", names, values)
	if result.RowsAffected() == 0 || r.isSeeding {
		return err
	}
	if err := cmp.Or(r.endIndexBuilds(ctx, indexBuilder), r.touchSettingDependentTables(ctx)); err != nil {
		return err
	}
	return r.discardIndexes(ctx, `SELECT slipstream.list_outdated_indexes('{}') UNION SELECT indexrelid FROM pg_index
		WHERE CASE WHEN indexprs IS NOT NULL OR indpred IS NOT NULL THEN slipstream.find_input_dependency(concat(indexprs, indpred)) END IS NOT NULL`)
}

func listInputSettings(owners []*object) (names, values []string) {
	addSetting := func(name, value string) {
		if name = strings.ToLower(name); slices.Contains(inputSettings, name) {
			names, values = append(names, name), append(values, value)
		}
	}
	for _, o := range owners {
		for _, setting := range o.Settings {
			name, value, _ := strings.Cut(setting, "=")
			addSetting(name, value)
		}
		for _, setting := range o.ServerSettings {
			if setting.Value != nil {
				addSetting(setting.Name, *setting.Value)
			}
		}
	}
	return names, values
}
