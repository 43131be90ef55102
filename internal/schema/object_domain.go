package schema

import (
	"cmp"
	"context"
	"fmt"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

// A domain's constraints decide the results of readers' casts. Apply must not evaluate them: they can call a user's
// code, and the primary's rows need not satisfy them. So each is a CHECK that holds in every session of the store's
// superuser. Its expression is in a function that the planner neither inlines nor evaluates, unless it calls no user's code.
// NOT NULL is in store_domains.sql.

func formatReaderCheck(expression string) string {
	return "CHECK (CASE WHEN SESSION_USER OPERATOR(pg_catalog.=) 'slipstream_store' THEN true ELSE " + expression + " END)"
}

func getCheckFunctionName(check *object) string { return fmt.Sprint("slipstream.check_", check.OID) }

// storeDomain has the quoted names of a domain of the store and of its base type. They are empty if it does not exist.
type storeDomain struct{ name, baseType string }

func (r *reconciler) findStoreDomain(ctx context.Context, oid uint32) (found storeDomain, err error) {
	domain, err := r.findCreated(ctx, description.ClassType, oid)
	if domain == nil {
		return found, err
	}
	err = r.conn.QueryRow(ctx, "SELECT coalesce(max(oid::regtype::text), ''), coalesce(max(format_type(typbasetype, typtypmod)), '') FROM pg_type WHERE oid = $1",
		domain.storeOID).Scan(&found.name, &found.baseType)
	return found, err
}

// replaceCheck adds a constraint without reading the domain's values.
func (r *reconciler) replaceCheck(ctx context.Context, domain storeDomain, name, expression string, isValidated bool) error {
	return r.exec(ctx, `ALTER DOMAIN %[1]s DROP CONSTRAINT IF EXISTS %[2]s; ALTER DOMAIN %[1]s ADD CONSTRAINT %[2]s %s NOT VALID;
		UPDATE pg_constraint SET convalidated = %t WHERE contypid = %s::regtype AND conname = %s`,
		domain.name, sqltext.QuoteIdentifier(name), formatReaderCheck(expression), isValidated, sqltext.QuoteLiteral(domain.name), sqltext.QuoteLiteral(name))
}

func (r *reconciler) createCheck(ctx context.Context, check *object) error {
	domain, err := r.dropCheck(ctx, check)
	if err != nil || domain.name == "" {
		return cmp.Or[error](err, pgclient.UnsupportedError("its domain is not replicated"))
	}
	// No value has the probe's type, so nothing evaluates its constraints. A SET clause prevents inlining.
	function := getCheckFunctionName(check)
	statement := fmt.Sprintf(`CREATE DOMAIN slipstream.check_probe AS %[1]s CONSTRAINT plain CHECK (%[2]s) CONSTRAINT inline %[3]s;
		CREATE FUNCTION %[4]s(value %[1]s) RETURNS boolean SET check_function_bodies = off RETURN %[2]s`,
		domain.baseType, check.Check, formatReaderCheck(check.Check), function)
	var callsUserCode bool
	if err := r.execAndCheck(ctx, check, statement, func() error {
		var oid uint32
		if err := r.conn.QueryRow(ctx, `SELECT oid, slipstream.find_user_function(tableoid, oid) IS NOT NULL FROM pg_constraint
			WHERE contypid = to_regtype('slipstream.check_probe') AND conname = 'plain'`).Scan(&oid, &callsUserCode); err != nil {
			return err
		}
		return r.checkBindings(ctx, check, "pg_constraint", oid, 0)
	}); err != nil {
		return err
	}
	if err := r.replaceCheck(ctx, domain, check.Name, function+"(VALUE)", check.IsValidated); err != nil {
		return err
	}
	if !callsUserCode {
		if _, err := r.conn.Exec(ctx, `UPDATE pg_constraint k SET conbin = probe.conbin FROM pg_constraint probe
			WHERE k.contypid = $1::text::regtype AND k.conname = $2 AND probe.contypid = to_regtype('slipstream.check_probe') AND probe.conname = 'inline'`,
			domain.name, check.Name); err != nil {
			return err
		}
	}
	return r.exec(ctx, "DROP DOMAIN slipstream.check_probe")
}

// createPlaceholderCheck makes readers' casts to the domain fail with the reason.
func (r *reconciler) createPlaceholderCheck(ctx context.Context, check *object) error {
	domain, err := r.dropCheck(ctx, check)
	if err != nil || domain.name == "" {
		return err
	}
	if err := r.exec(ctx, "CREATE FUNCTION %s() RETURNS boolean %s", getCheckFunctionName(check), formatRefusalBody(check)); err != nil {
		return err
	}
	return r.replaceCheck(ctx, domain, check.Name, getCheckFunctionName(check)+"()", check.IsValidated)
}

// dropCheck drops what implements the previous definition of check, and returns its domain.
func (r *reconciler) dropCheck(ctx context.Context, check *object) (storeDomain, error) {
	domain, err := r.findStoreDomain(ctx, check.parent)
	if err != nil || check.previous == nil {
		return domain, err
	}
	if err := r.excludeReaders(ctx, check); err != nil {
		return domain, err
	}
	if domain.name != "" {
		if err := r.exec(ctx, "ALTER DOMAIN %s DROP CONSTRAINT IF EXISTS %s", domain.name, sqltext.QuoteIdentifier(check.previous.Name)); err != nil {
			return domain, err
		}
	}
	return domain, r.exec(ctx, "DROP FUNCTION IF EXISTS %s CASCADE", getCheckFunctionName(check))
}

// dropReplacedChecks drops the constraints that the primary has created again under another OID, which it does not report.
func (r *reconciler) dropReplacedChecks(ctx context.Context) error {
	for _, check := range r.changed {
		if check.Class != description.ClassCheck || check.previous != nil {
			continue
		}
		siblings, err := r.listChildren(ctx, check.parent, description.ClassCheck)
		if err != nil {
			return err
		}
		for _, sibling := range siblings {
			if sibling != check && sibling.Name == check.Name {
				r.markDropped(sibling)
			}
		}
	}
	return nil
}

// reconcileDomainNullability follows the NOT NULL constraints of the changed domains.
func (r *reconciler) reconcileDomainNullability(ctx context.Context) error {
	for _, o := range r.changed {
		mayBeNotNull := o.NotNull || o.previous != nil && o.previous.NotNull || o.Type.ID >= firstUnstableOID // A base domain can be.
		if o.Class != description.ClassType || o.Kind != "d" || o.storeOID == 0 || !mayBeNotNull {
			continue
		}
		if err := r.exec(ctx, "SELECT slipstream.set_domain_nullability(%d, %t)", o.storeOID, o.NotNull); err != nil {
			return fmt.Errorf("follow NOT NULL of domain %q: %w", o.Name, err)
		}
	}
	return nil
}

// dropScriptChecks drops the CHECK constraints that an extension's script has given the domain.
func (r *reconciler) dropScriptChecks(ctx context.Context, domain *object) error {
	statements, err := pgclient.QueryValue[string](ctx, r.conn, `
		SELECT coalesce(string_agg(format('ALTER DOMAIN %s DROP CONSTRAINT %I', contypid::regtype, conname), ';'), '')
		FROM pg_constraint WHERE contypid = $1 AND contype = 'c'`, domain.storeOID)
	if statements == "" {
		return err
	}
	return r.exec(ctx, "%s", statements)
}
