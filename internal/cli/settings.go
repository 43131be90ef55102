package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"slipstream/internal/textfile"

	"github.com/agnivade/levenshtein"
	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	configFlag        = "config"
	environmentPrefix = "SLIPSTREAM_"
	// maxTypoDistance is the largest edit distance at which an unknown name counts as a mistyped one.
	maxTypoDistance = 2
	// alternativeAnnotation names the flag that is another form of the same setting.
	alternativeAnnotation = "alternative"
	// commandLineOnlyAnnotation marks a flag that neither a variable nor the file can set.
	commandLineOnlyAnnotation = "command-line-only"
	// overridesFileAnnotation marks a flag that the command line or a variable has set.
	overridesFileAnnotation = "overrides-file"
)

// setting is a value for a flag, from the environment or the configuration file.
type setting struct {
	// origin names the variable or the key, for messages.
	origin string
	values []string
}

// loadSettings sets the flags that the command line has not set: from the environment, and then
// from the configuration file.
func loadSettings(command *cobra.Command, environment []string) error {
	settings, err := readEnvironment(command, environment)
	if err != nil {
		return err
	}
	if err := applySettings(command.Flags(), settings); err != nil {
		return err
	}
	path, _ := command.Flags().GetString(configFlag)
	if path == "" {
		return nil
	}
	if settings, err = readConfigurationFile(command, path); err != nil {
		return err
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		_ = command.Flags().SetAnnotation(flag.Name, overridesFileAnnotation, []string{}) // The flag exists.
	})
	return applySettings(command.Flags(), settings)
}

func applySettings(flags *pflag.FlagSet, settings map[string]setting) error {
	isOverridden := map[string]bool{}
	flags.Visit(func(flag *pflag.Flag) {
		isOverridden[flag.Name] = true
		for _, alternative := range flag.Annotations[alternativeAnnotation] {
			isOverridden[alternative] = true
		}
	})
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		flag := flags.Lookup(name)
		if isOverridden[name] || flag == nil {
			continue
		}
		for _, value := range settings[name].values {
			if err := flags.Set(name, value); err != nil {
				return fmt.Errorf("%s: invalid %s %q: %w", settings[name].origin, flag.Value.Type(), value, errors.Unwrap(err))
			}
		}
	}
	return nil
}

// readEnvironment rejects an unknown variable only if it resembles a setting: the prefix is also
// used by tests and by wrappers.
func readEnvironment(command *cobra.Command, environment []string) (map[string]setting, error) {
	allNames := listSettingNames(command.Root().Commands()...)
	settings := map[string]setting{}
	for _, entry := range environment {
		variable, value, _ := strings.Cut(entry, "=")
		suffix, hasPrefix := strings.CutPrefix(variable, environmentPrefix)
		if !hasPrefix || value == "" {
			continue
		}
		name := normalizeName(suffix)
		if name == configFlag || slices.Contains(allNames, name) {
			// A repeatable flag takes one value per line.
			values := []string{value}
			if isRepeatable(command.Flags().Lookup(name)) {
				values = strings.Split(strings.TrimSpace(value), "\n")
			}
			settings[name] = setting{origin: "environment variable " + variable, values: values}
		} else if similar := findSimilarName(name, listSettingNames(command)); similar != "" {
			return nil, fmt.Errorf("unknown environment variable %s; did you mean %s?", variable, formatVariableName(similar))
		}
	}
	return settings, nil
}

// readConfigurationFile accepts only a node's own keys for a node. An operator command accepts any
// command's keys, so that it can read a node's file.
func readConfigurationFile(command *cobra.Command, path string) (map[string]setting, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("--config: %w", err)
	}
	var document map[string]any
	if err := toml.Unmarshal([]byte(text), &document); err != nil {
		// The error's long form quotes the lines around the mistake, which may hold a password.
		if decodeErr, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
			line, column := decodeErr.Position()
			return nil, fmt.Errorf("%s:%d:%d: %w", path, line, column, err)
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	knownNames := listSettingNames(command)
	if command.GroupID == operatorGroup {
		knownNames = listSettingNames(command.Root().Commands()...)
	}
	settings := map[string]setting{}
	for _, key := range slices.Sorted(maps.Keys(document)) {
		name := normalizeName(key)
		if !slices.Contains(knownNames, name) {
			return nil, fmt.Errorf("%s: unknown key %q for %s%s", path, key, command.CommandPath(), formatSuggestion("", name, knownNames))
		}
		origin := fmt.Sprintf("%s: key %q", path, key)
		if _, isDuplicate := settings[name]; isDuplicate {
			return nil, fmt.Errorf("%s is set twice, in different spellings", origin)
		}
		if flag := command.Flags().Lookup(name); flag != nil {
			values, err := convertValue(flag, document[key])
			if err != nil {
				return nil, fmt.Errorf("%s: %w", origin, err)
			}
			settings[name] = setting{origin: origin, values: values}
		}
	}
	return settings, nil
}

// convertValue returns a TOML value as the arguments of one or more uses of flag.
func convertValue(flag *pflag.Flag, value any) (arguments []string, err error) {
	switch value := value.(type) {
	case []any:
		if !isRepeatable(flag) {
			return nil, fmt.Errorf("expected one %s, not an array", flag.Value.Type())
		}
		for _, element := range value {
			if !isScalar(element) {
				return nil, errors.New("expected an array of strings")
			}
			arguments = append(arguments, fmt.Sprint(element))
		}
		return arguments, nil
	case map[string]any:
		if _, isMap := flag.Value.(*mapValue); !isMap {
			return nil, fmt.Errorf("expected a %s, not a table: the file has no sections", flag.Value.Type())
		}
		return flattenTable("", value)
	}
	return []string{fmt.Sprint(value)}, nil
}

// flattenTable returns name=value entries. TOML parses a dotted name such as auto_explain.log_timing as a nested table.
func flattenTable(prefix string, table map[string]any) (entries []string, err error) {
	for name, value := range table {
		if nested, isTable := value.(map[string]any); isTable {
			nestedEntries, err := flattenTable(prefix+name+".", nested)
			if err != nil {
				return nil, err
			}
			entries = append(entries, nestedEntries...)
		} else if isScalar(value) {
			entries = append(entries, fmt.Sprintf("%s%s=%v", prefix, name, value))
		} else {
			return nil, fmt.Errorf("%s%s must be a string, a number or a boolean", prefix, name)
		}
	}
	return entries, nil
}

func isScalar(value any) bool {
	switch value.(type) {
	case string, int64, float64, bool:
		return true
	}
	return false
}

func isRepeatable(flag *pflag.Flag) bool {
	if flag == nil {
		return false
	}
	_, isSlice := flag.Value.(pflag.SliceValue)
	_, isMap := flag.Value.(*mapValue)
	return isSlice || isMap
}

// listSettingNames returns the flags of commands that a variable or the configuration file can set.
func listSettingNames(commands ...*cobra.Command) (names []string) {
	for _, command := range commands {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Name != "help" && flag.Annotations[commandLineOnlyAnnotation] == nil {
				names = append(names, flag.Name)
			}
		})
	}
	return names
}

func normalizeName(name string) string { return strings.ReplaceAll(strings.ToLower(name), "_", "-") }

func formatVariableName(flagName string) string {
	return environmentPrefix + strings.ReplaceAll(strings.ToUpper(flagName), "-", "_")
}

// findSimilarName returns the candidate that name is most likely a typo of, or "".
func findSimilarName(name string, candidates []string) (similar string) {
	limit := min(maxTypoDistance, len(name)/3)
	for _, candidate := range candidates {
		if distance := levenshtein.ComputeDistance(name, candidate); distance <= limit {
			similar, limit = candidate, distance-1
		}
	}
	return similar
}

func formatSuggestion(prefix, name string, candidates []string) string {
	if similar := findSimilarName(name, candidates); similar != "" {
		return "; did you mean " + prefix + similar + "?"
	}
	return ""
}

func explainFlagError(command *cobra.Command, err error) error {
	if unknown, isUnknown := errors.AsType[*pflag.NotExistError](err); isUnknown {
		return fmt.Errorf("%w%s", err, formatSuggestion("--", unknown.GetSpecifiedName(), listSettingNames(command)))
	}
	return err
}
