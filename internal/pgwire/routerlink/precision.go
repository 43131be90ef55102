package routerlink

import (
	"strconv"
	"strings"
)

// printedDigitCount is the number of significant digits with which PostgreSQL prints a parameter of type real.
const printedDigitCount = 6

// MayBeReal reports whether value can be one of the assignedValues of RestorePrecision.
func MayBeReal(value string) bool {
	_, err := strconv.ParseFloat(value, 64)
	return err == nil
}

// RestorePrecision replaces a value that PostgreSQL has rounded with the first of assignedValues that it prints alike.
// It returns false if digits may be lost that can change a result, which those of a built-in parameter cannot.
func (s *Setting) RestorePrecision(assignedValues ...string) (isExact bool) {
	printed, err := strconv.ParseFloat(s.Value, 64)
	if err != nil || s.IsPlaceholder {
		return true
	}
	for _, text := range assignedValues {
		assigned, err := strconv.ParseFloat(text, 64)
		if rounded, _ := strconv.ParseFloat(strconv.FormatFloat(assigned, 'e', printedDigitCount-1, 64), 64); err != nil || rounded != printed {
			continue
		}
		if assigned != printed {
			s.Value = text
		}
		return true
	}
	mantissa, _, _ := strings.Cut(s.Value, "e")
	digits := strings.TrimLeft(strings.Replace(mantissa, ".", "", 1), "-0")
	return !strings.Contains(s.Name, ".") || !strings.Contains(mantissa, ".") || len(digits) != printedDigitCount
}
