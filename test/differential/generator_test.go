package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

var placeholderPattern = regexp.MustCompile(`\{[a-z_]+\}`)

// relationKinds maps the placeholders that select a relation to the values of pg_class.relkind.
var relationKinds = map[string]string{"relation": "rpvm", "table": "rp", "partitioned": "p", "partition": "r", "view": "v", "row_type": "c"}

// ambiguousNames are keywords of some PostgreSQL version, names of built-in objects, and names that need quotes. They recur across schemas.
var ambiguousNames = []string{`"system_user"`, `"json"`, `"user"`, `"order"`, `"lower"`, `"Mixed Case"`, `"quote""and'both"`, `"percent%s"`, `"größe"`, "item", "item", "item"}

// generator expands the templates of grammar. PostgreSQL decides which of its statements are valid.
type generator struct {
	random *rand.Rand
	catalog
	nameCount int

	// These are the latest selections within one statement.
	relation                relation
	typeName, name, newName string
}

func draw[T any](g *generator, choices []T) (choice T) {
	if len(choices) > 0 {
		choice = choices[g.random.IntN(len(choices))]
	}
	return choice
}

// expandTemplate replaces the placeholders from left to right. One without a candidate becomes empty.
func (g *generator) expandTemplate(template string) string {
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string { return g.expandPlaceholder(strings.Trim(placeholder, "{}")) })
}

func (g *generator) expandPlaceholder(placeholder string) string {
	if alternatives, exists := grammar[placeholder]; exists {
		return g.expandTemplate(draw(g, alternatives))
	}
	if selector, isSilent := strings.CutPrefix(placeholder, "from_"); isSilent {
		g.expandPlaceholder(selector)
		return ""
	}
	if kinds, exists := relationKinds[placeholder]; exists {
		g.relation = draw(g, slices.DeleteFunc(slices.Clone(g.Relations), func(r relation) bool {
			return !strings.Contains(kinds, r.Kind) || placeholder == "partition" && r.Parent == ""
		}))
		return g.relation.Name
	}
	columns := g.relation.Columns
	switch placeholder {
	case "migrated":
		g.relation = g.Relations[slices.IndexFunc(g.Relations, func(r relation) bool { return r.Name == migratedName })]
		fallthrough
	case "same":
		return g.relation.Name
	case "bare":
		return g.relation.Name[strings.Index(g.relation.Name, ".")+1:]
	case "parent":
		return g.relation.Parent
	case "policy":
		return draw(g, g.relation.Policies)
	case "key":
		return draw(g, columns[:min(1, len(columns))]).Name
	case "column":
		column := draw(g, columns[min(1, len(columns)/2):])
		g.typeName = column.Type
		return column.Name
	case "type":
		g.typeName = g.drawType()
		fallthrough
	case "same_type":
		return g.typeName
	case "value":
		return g.generateLiteral(g.typeName)
	case "name":
		g.nameCount++
		if g.name = fmt.Sprint("n", g.nameCount); g.random.IntN(5) == 0 {
			g.name = draw(g, ambiguousNames)
		}
		fallthrough
	case "same_name":
		return g.name
	case "new":
		g.newName = g.expandTemplate("{schema}.{name}")
		fallthrough
	case "same_new":
		return g.newName
	case "count":
		return fmt.Sprint(draw(g, []int{3, 9, 9, 25, 60}))
	case "setting":
		setting := draw(g, settings)
		return setting[0] + " = " + g.expandTemplate(setting[1])
	case "rows":
		return g.generateRows()
	}
	return draw(g, g.Names[placeholder])
}

// drawType prefers the types that users and extensions define.
func (g *generator) drawType() string {
	candidates := g.Names["base_type"]
	if defined := slices.DeleteFunc(slices.Concat(candidates, g.Names["own_type"]), func(name string) bool {
		return strings.HasPrefix(name, "pg_catalog.")
	}); len(defined) > 0 && g.random.IntN(5) < 2 {
		candidates = defined
	}
	name := draw(g, candidates)
	if arrayName := strings.Replace(name, ".", "._", 1); g.random.IntN(8) == 0 && g.Types[arrayName].Kind == "a" {
		return arrayName
	}
	return name
}

// generateRows returns the column list and the select list of an insert of the rows with the numbers n.
func (g *generator) generateRows() string {
	var names, values []string
	for _, column := range g.relation.Columns {
		if column.IsGenerated {
			continue
		}
		value := "n"
		if !column.IsFirst {
			literals := make([]string, 3+g.random.IntN(3))
			for index := range literals {
				literals[index] = g.generateLiteral(column.Type)
			}
			value = fmt.Sprintf("(ARRAY[%s])[1 + n %% %d]", strings.Join(literals, ", "), len(literals))
		}
		names, values = append(names, column.Name), append(values, value+"::"+column.Type)
	}
	return fmt.Sprintf("(%s) SELECT %s", strings.Join(names, ", "), strings.Join(values, ", "))
}
