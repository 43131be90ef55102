package gateway

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"slipstream/internal/change"
	"slipstream/internal/gateway/statement"
	"slipstream/internal/pgwire"
	"slipstream/internal/snapshot"
)

// DefaultMaxStaleness is the default of slipstream.max_staleness.
const DefaultMaxStaleness = 2 * time.Second

const (
	settingPrefix       = statement.SettingPrefix
	maxStalenessSetting = settingPrefix + "max_staleness"
	minLSNSetting       = settingPrefix + "min_lsn"
	confirmationSetting = settingPrefix + "confirm_min_lsn"
	waitTimeoutSetting  = settingPrefix + "wait_timeout"

	// maxDuration is the upper bound of PostgreSQL's own settings in milliseconds.
	maxDuration = math.MaxInt32 * time.Millisecond
)

// settingValues holds the text of each of settingNames.
type settingValues [4]string

var (
	settingNames = settingValues{maxStalenessSetting, minLSNSetting, waitTimeoutSetting, confirmationSetting}
	// unstatedStaleness is the backend's value of max_staleness unless the client, its role or a function has stated one.
	// The final space tells it from a stated value of the same duration. Clients do not see that space.
	unstatedStaleness = DefaultMaxStaleness.String() + " "
	defaultSettings   = settingValues{unstatedStaleness, "0/0", "1s", "on"}

	booleanValues = map[string]bool{"on": true, "true": true, "yes": true, "1": true, "off": false, "false": false, "no": false, "0": false}

	durationUnits = map[string]time.Duration{
		"": time.Millisecond, "us": time.Microsecond, "ms": time.Millisecond, "s": time.Second,
		"min": time.Minute, "h": time.Hour, "d": 24 * time.Hour,
	}
)

// ParseMaxStaleness parses a value of slipstream.max_staleness. For "off" it returns snapshot.AnyStaleness.
func ParseMaxStaleness(text string) (time.Duration, error) {
	if statement.LowerASCII(strings.TrimSpace(text)) == "off" {
		return snapshot.AnyStaleness, nil
	}
	return parseDuration(text)
}

// FormatMaxStaleness is the inverse of ParseMaxStaleness.
func FormatMaxStaleness(maxStaleness time.Duration) string {
	if maxStaleness == snapshot.AnyStaleness {
		return "off"
	}
	for _, unit := range []string{"h", "min", "s", "ms"} {
		if maxStaleness%durationUnits[unit] == 0 {
			return fmt.Sprintf("%d%s", maxStaleness/durationUnits[unit], unit)
		}
	}
	return fmt.Sprintf("%dus", maxStaleness.Microseconds())
}

// parseDuration accepts what PostgreSQL accepts for a setting in milliseconds.
func parseDuration(text string) (time.Duration, error) {
	trimmed := strings.TrimSpace(text)
	numberText := strings.TrimRight(trimmed, "dhimnsu")
	unit, isUnit := durationUnits[trimmed[len(numberText):]]
	number, err := strconv.ParseFloat(strings.TrimSpace(numberText), 64)
	if nanoseconds := number * float64(unit); isUnit && err == nil && nanoseconds >= 0 && nanoseconds <= float64(maxDuration) {
		return time.Duration(math.Round(nanoseconds)), nil
	}
	return 0, fmt.Errorf("invalid duration %.64q: expected a number with the unit us, ms, s, min, h or d, from 0 to 24d", text)
}

// applySetting validates one of the gateway's settings and stores it in requirement.
func applySetting(requirement *snapshot.FreshnessRequirement, name, value string) *pgwire.Error {
	var err error
	var hint string
	switch name {
	case maxStalenessSetting:
		requirement.MaxStaleness, err = ParseMaxStaleness(value)
		hint = `Use a duration such as "500ms" or "2s", or "off".`
	case minLSNSetting:
		if requirement.MinPosition = 0; value != "" {
			requirement.MinPosition, err = change.ParsePosition(value)
		}
		hint = `Use a value of pg_current_wal_insert_lsn() on the primary, such as "0/16B3748".`
	case waitTimeoutSetting:
		requirement.WaitTimeout, err = parseDuration(value)
		hint = `Use a duration such as "500ms" or "2s".`
	case confirmationSetting:
		var isBoolean bool
		if requirement.NeedsConfirmation, isBoolean = booleanValues[statement.LowerASCII(value)]; !isBoolean {
			err = strconv.ErrSyntax
		}
		hint = `Use "on" or "off".`
	default:
		return checkSettingName(name)
	}
	if err != nil {
		return &pgwire.Error{Code: pgerrcode.InvalidParameterValue, Message: fmt.Sprintf("invalid value for parameter %q: %.64q", name, value), Hint: hint}
	}
	return nil
}

// checkSettingName refuses a lower-case name that has the gateway's prefix but is not one of its settings, and those
// through which the gateway instructs the store's functions.
func checkSettingName(name string) *pgwire.Error {
	isInternal := strings.HasPrefix(name, "slipstream_store.") || strings.HasPrefix(name, "slipstream_gateway.")
	if !isInternal && !strings.HasPrefix(name, settingPrefix) || slices.Contains(settingNames[:], name) {
		return nil
	}
	return &pgwire.Error{Code: pgerrcode.UndefinedObject, Message: fmt.Sprintf("unrecognized configuration parameter %.128q", name),
		Hint: "The settings are " + strings.Join(settingNames[:], ", ") + "."}
}

// checkAssignments refuses the assignments that are known to be invalid before they run.
func checkAssignments(assignments []statement.Assignment) *pgwire.Error {
	for _, assignment := range assignments {
		name := statement.LowerASCII(assignment.Name.Value)
		err := checkSettingName(name)
		if assignment.Value.IsKnown {
			err = applySetting(&snapshot.FreshnessRequirement{}, name, assignment.Value.Value)
		}
		keepsMode := name == "transaction_read_only" && assignment.Value.IsKnown && booleanValues[statement.LowerASCII(assignment.Value.Value)]
		if statement.IsTransactionMode(name) && !keepsMode {
			err = pgwire.NewError(pgerrcode.ActiveSQLTransaction, "parameter %q cannot be changed on a replica", name)
		}
		if name == notificationTraceSetting && !assignment.IsReset {
			err = errAlteredTrace
		}
		if err != nil {
			return err
		}
	}
	return nil
}
