package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"slipstream/internal/gateway/statement"
	"slipstream/internal/snapshot"
)

// CheckStoreSetting rejects a value for the store's configuration that the gateway would ignore or refuse at each login. name is in lower case.
func CheckStoreSetting(name, value string) error {
	if strings.HasPrefix(name, statement.StoredSettingPrefix) {
		return fmt.Errorf("its prefix is reserved: use %q", settingPrefix)
	}
	if err := applySetting(&snapshot.FreshnessRequirement{}, name, value); err != nil {
		return errors.New(err.Message + ". " + err.Hint)
	}
	return nil
}

// ListOwnSettings returns the value of Config.StoreSettingNames for a store whose configuration has settings.
func ListOwnSettings(settings map[string]string) (names []string) {
	for name := range settings {
		if name = statement.LowerASCII(name); slices.Contains(settingNames[:], name) {
			names = append(names, name)
		}
	}
	return names
}
