package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"slipstream/internal/primary"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// mapValue is a repeatable name=value flag. Unlike pflag's own map, its values may hold commas.
type mapValue map[string]string

func (v *mapValue) Type() string { return "name=value" }

func (v *mapValue) String() string { return strings.Join(slices.Sorted(maps.Keys(*v)), ",") }

func (v *mapValue) Set(entry string) error {
	name, value, hasValue := strings.Cut(entry, "=")
	if name = strings.TrimSpace(name); name == "" || !hasValue {
		return errors.New("expected name=value")
	}
	if *v == nil {
		*v = mapValue{}
	}
	(*v)[name] = strings.TrimSpace(value)
	return nil
}

// sizeValue is a number of bytes, with an optional unit.
type sizeValue int64

func (v *sizeValue) Type() string { return "size" }

func (v *sizeValue) String() string {
	if *v == 0 {
		return "0"
	}
	return formatBytes(int64(*v))
}

func (v *sizeValue) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// The parser drops commas, which would read the decimal 1,5GiB as 15 GiB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a number of bytes or a size such as 64MiB")
	}
	*v = sizeValue(size)
	return nil
}

func formatBytes(size int64) string { return humanize.IBytes(uint64(max(0, size))) }

// countValue is an integer that is not negative.
type countValue int

func (v *countValue) Type() string   { return "number" }
func (v *countValue) String() string { return strconv.Itoa(int(*v)) }

func (v *countValue) Set(text string) error {
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return errors.New("expected a whole number that is not negative")
	}
	*v = countValue(count)
	return nil
}

// choiceValue is one of a fixed set of words.
type choiceValue struct {
	value   *string
	choices []string
}

// addChoiceFlag defines a flag whose default is the first choice.
func addChoiceFlag(flags *pflag.FlagSet, value *string, name string, choices []string, usage string) {
	*value = choices[0]
	flags.Var(&choiceValue{value, choices}, name, usage+": "+strings.Join(choices, ", "))
}

func (v *choiceValue) Type() string   { return "choice" }
func (v *choiceValue) String() string { return *v.value }

func (v *choiceValue) Set(text string) error {
	if !slices.Contains(v.choices, strings.ToLower(text)) {
		return fmt.Errorf("expected one of %s", strings.Join(v.choices, ", "))
	}
	*v.value = strings.ToLower(text)
	return nil
}

func markCommandLineOnly(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flags.Lookup(name).Annotations = map[string][]string{commandLineOnlyAnnotation: {}}
	}
}

// requireSettings returns an error that names the first of the flags that is empty.
func requireSettings(command *cobra.Command, names ...string) error {
	for _, name := range names {
		if value := command.Flags().Lookup(name).Value.String(); value == "" || value == "[]" {
			return newUsageError("--%s is required (or %s, or the key %s in the --config file)", name, formatVariableName(name), name)
		}
	}
	return nil
}

// checkAddresses trims each address in place, and returns an error unless it is host:port.
func checkAddresses(flagName string, addresses []string) error {
	for index := range addresses {
		addresses[index] = strings.TrimSpace(addresses[index])
		_, port, err := net.SplitHostPort(addresses[index])
		if err == nil {
			_, err = strconv.ParseUint(port, 10, 16)
		}
		if err != nil {
			return newUsageError("invalid --%s address %q: expected host:port, with a port from 0 to 65535", flagName, addresses[index])
		}
	}
	return nil
}

// primaryFlags give the primary's DSN, directly or through a file.
type primaryFlags struct {
	dsn, path string
	// logger receives the problems of a file that changes while a node runs.
	logger *slog.Logger
}

func addPrimaryFlags(flags *pflag.FlagSet) *primaryFlags {
	primary := &primaryFlags{}
	flags.StringVar(&primary.dsn, "primary", "", "`DSN` of the primary; other users can see arguments, so keep its password in --primary-file or a passfile")
	flags.StringVar(&primary.path, "primary-file", "", "`file` that holds the primary's DSN")
	flags.Lookup("primary").Annotations = map[string][]string{alternativeAnnotation: {"primary-file"}}
	flags.Lookup("primary-file").Annotations = map[string][]string{alternativeAnnotation: {"primary"}}
	return primary
}

// readOptionalDSN returns "" if neither flag is set.
func (p *primaryFlags) readOptionalDSN() (string, error) {
	switch {
	case p.path == "":
		return p.dsn, nil
	case p.dsn != "":
		return "", newUsageError("--primary and --primary-file are both set; use one")
	}
	dsn, err := primary.ReadDSNFile(p.logger, p.path)
	if err != nil {
		return "", newUsageError("--primary-file: %w", err)
	}
	return dsn, nil
}

func (p *primaryFlags) readDSN() (string, error) {
	dsn, err := p.readOptionalDSN()
	if err == nil && dsn == "" {
		err = newUsageError("--primary or --primary-file is required (or %s, or the key primary in the --config file)", formatVariableName("primary"))
	}
	return dsn, err
}

// logFlags configure a node's log, which goes to standard error.
type logFlags struct{ level, format string }

func addLogFlags(flags *pflag.FlagSet) *logFlags {
	log := &logFlags{}
	addChoiceFlag(flags, &log.level, "log-level", []string{"info", "debug", "warn", "error"}, "least severe level that is logged")
	addChoiceFlag(flags, &log.format, "log-format", []string{"text", "json"}, "format of log records")
	return log
}

func (l *logFlags) newLogger(command *cobra.Command) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(l.level)) // The flag admits only valid names.
	options := &slog.HandlerOptions{Level: level}
	if l.format == "json" {
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
}
