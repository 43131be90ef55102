package schema

import (
	"context"
	"fmt"
	"strings"

	"slipstream/internal/pgclient"
	"slipstream/internal/schema/description"
	"slipstream/internal/sqltext"
)

var policyCommands = map[string]string{"*": "ALL", "r": "SELECT", "a": "INSERT", "w": "UPDATE", "d": "DELETE"}

func (r *reconciler) dropPolicy(ctx context.Context, table, policy *object) error {
	if err := r.excludeReaders(ctx, table); err != nil {
		return err
	}
	name, err := r.getRelationName(ctx, table.storeOID)
	if err != nil {
		return err
	}
	current := &policy.Definition
	if policy.previous != nil {
		current = policy.previous
	}
	return r.exec(ctx, "DROP POLICY IF EXISTS %s ON %s", sqltext.QuoteIdentifier(current.Name), name)
}

// preparePolicyReplacement drops the store's policy, and returns the statement that creates it with the given expressions.
func (r *reconciler) preparePolicyReplacement(ctx context.Context, table, policy *object, using, check string) (statement string, err error) {
	if err := r.dropPolicy(ctx, table, policy); err != nil {
		return "", err
	}
	roles := make([]string, len(policy.Roles))
	for index, role := range policy.Roles {
		if roles[index], err = r.getRoleName(ctx, role); err != nil {
			return "", err
		}
	}
	name, err := r.getRelationName(ctx, table.storeOID)
	return fmt.Sprintf("CREATE POLICY %s ON %s AS %s FOR %s TO %s%s%s", sqltext.QuoteIdentifier(policy.Name), name,
		choose(policy.Permissive, "PERMISSIVE", "RESTRICTIVE"), policyCommands[policy.Kind], strings.Join(roles, ", "),
		choose(using == "", "", " USING ("+using+")"), choose(check == "", "", " WITH CHECK ("+check+")")), err
}

func (r *reconciler) createPolicy(ctx context.Context, policy *object) error {
	table, err := r.findCreatedParent(ctx, description.ClassRelation, policy.parent)
	if table == nil {
		return err
	}
	statement, err := r.preparePolicyReplacement(ctx, table, policy, policy.Using, policy.Check)
	if err != nil {
		return err
	}
	return r.execAndCheck(ctx, policy, statement, func() error {
		oid, err := pgclient.QueryValue[uint32](ctx, r.conn, "SELECT oid FROM pg_policy WHERE polrelid = $1 AND polname = $2", table.storeOID, policy.Name)
		if err != nil {
			return err
		}
		return r.checkBindings(ctx, policy, "pg_policy", oid, 0)
	})
}

// createPlaceholderPolicy makes the reads that the policy would filter fail with the reason.
func (r *reconciler) createPlaceholderPolicy(ctx context.Context, policy *object) error {
	table, err := r.findCreated(ctx, description.ClassRelation, policy.parent)
	if table == nil {
		return err
	}
	refusal := "slipstream.refuse(" + sqltext.QuoteLiteral(fmt.Sprintf("policy %s is not replicated: %s", sqltext.QuoteIdentifier(policy.Name), policy.failure)) + ")"
	statement, err := r.preparePolicyReplacement(ctx, table, policy, choose(policy.Using == "", "", refusal), choose(policy.Check == "", "", refusal))
	if err != nil {
		return err
	}
	return r.exec(ctx, "%s", statement)
}
