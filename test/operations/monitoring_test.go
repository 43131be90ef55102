package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

func TestAlertRulesFireAsSpecified(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "promtool")
	testsupport.RunProgram(t, exec.Command("promtool", "check", "rules", "--lint-fatal", deployDirectory+"/prometheus/alerts.yml"))
	testsupport.RunProgram(t, exec.Command("promtool", "test", "rules", "testdata/alerts_test.yml"))
}

// prometheus scrapes a cluster, and evaluates the alert rules of deploy/ without their delays.
type prometheus struct {
	t   *testing.T
	url string
}

func startPrometheus(t *testing.T, c *clustertest.Cluster) *prometheus {
	t.Helper()
	rules := regexp.MustCompile(`(?m)^ +for: .*\n`).ReplaceAllString(readDeployFile(t, "prometheus/alerts.yml"), "")
	config := fmt.Sprintf(`
global: {scrape_interval: 250ms, evaluation_interval: 250ms}
rule_files: [%q]
scrape_configs: [{job_name: slipstream, static_configs: [{targets: [%q, %q, %q]}]}]`,
		testsupport.WriteFile(t, "alerts.yml", rules), c.Relays[0].AdminAddress, c.Replicas[0].AdminAddress, c.Routers[0].AdminAddress)
	address := fmt.Sprint("127.0.0.1:", pgtest.FindFreePort(t))
	testsupport.StartProgram(t, exec.Command("prometheus", "--log.level=warn", "--web.listen-address", address,
		"--config.file", testsupport.WriteFile(t, "prometheus.yml", config), "--storage.tsdb.path", t.TempDir()))
	p := &prometheus{t, "http://" + address}
	pgtest.WaitUntil(t, "Prometheus is ready", func() bool { return admin.Call(t.Context(), http.MethodGet, p.url, "/-/ready", nil, nil) == nil })
	return p
}

// queryLabel returns a label of each series that expression gives a number for.
func (p *prometheus) queryLabel(expression, label string) (values []string) {
	p.t.Helper()
	var response struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	testsupport.RequireNoError(p.t, admin.Call(p.t.Context(), http.MethodGet, p.url, "/api/v1/query?query="+url.QueryEscape(expression), nil, &response))
	for _, series := range response.Data.Result {
		if series.Value[1] != "NaN" {
			values = append(values, series.Metric[label])
		}
	}
	return values
}

func (p *prometheus) listAlerts() []string { return p.queryLabel("ALERTS", "alertname") }

func (p *prometheus) waitForAlerts(names ...string) {
	p.t.Helper()
	for _, name := range names {
		pgtest.WaitUntil(p.t, name+" fires", func() bool { return slices.Contains(p.listAlerts(), "Slipstream"+name) })
	}
}

// listDashboardExpressions fills in $instance as Grafana does for "All": with the results of the variable's own query.
func (p *prometheus) listDashboardExpressions() (expressions []string) {
	t := p.t
	var dashboard struct {
		Templating struct {
			List []struct{ Name, Query string }
		}
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testsupport.RequireNoError(t, json.Unmarshal([]byte(readDeployFile(t, "grafana/dashboard.json")), &dashboard))
	var instances []string
	for _, variable := range dashboard.Templating.List {
		if match := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(variable.Query); match != nil && variable.Name == "instance" {
			instances = p.queryLabel(match[1], match[2])
		}
	}
	if len(instances) != 3 {
		t.Fatalf("the dashboard's variable lists the instances %q, expected the relay, the replica and the router", instances)
	}
	variables := strings.NewReplacer("$instance", "("+strings.ReplaceAll(strings.Join(instances, "|"), ".", `\\.`)+")", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			expressions = append(expressions, variables.Replace(target.Expr))
		}
	}
	if len(expressions) < len(dashboard.Panels) || len(expressions) == 0 {
		t.Fatalf("the dashboard has %d expressions in %d panels", len(expressions), len(dashboard.Panels))
	}
	return expressions
}

func TestPrometheusShowsTheDashboardAndAlertsOnFaults(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "prometheus", "promtool")
	c := clustertest.Start(t, clustertest.Options{Fixture: accountFixture, RouterCount: 1, RoutesWrites: true,
		PrimarySettings: map[string]string{"max_slot_wal_keep_size": "128MB"}})
	relay, replica, p := c.Relays[0], c.Replicas[0], startPrometheus(t, c)
	pgtest.WaitUntil(t, "a healthy cluster has no alert", func() bool {
		return len(p.queryLabel("count_over_time(up[1m]) > 3", "instance")) == 3 && len(p.listAlerts()) == 0
	})

	reader := c.ConnectReplica(t, 0)
	pgtest.Exec(t, reader, "SET slipstream.min_lsn = 'FFFF/0'; SET slipstream.wait_timeout = '1ms'")
	makeRefusedReads := func(count int) {
		for range count {
			if _, err := reader.Exec(t.Context(), "SELECT 1"); pgtest.GetSQLState(err) != "72000" {
				t.Fatalf("a read from the future returned %v, expected SQLSTATE 72000", err)
			}
		}
	}
	metricNames := regexp.MustCompile(`\b(slipstream|process)_[a-z_]+`).FindAllString(readDeployFile(t, "prometheus/alerts.yml"), -1)
	for _, expression := range slices.Concat(p.listDashboardExpressions(), metricNames) {
		pgtest.WaitUntil(t, expression+" has data", func() bool {
			makeRefusedReads(1)
			return len(p.queryLabel(expression, "instance")) > 0
		})
	}
	for _, node := range c.Nodes() {
		var metrics string
		testsupport.RequireNoError(t, admin.Call(t.Context(), http.MethodGet, node.AdminURL(), "/metrics", nil, &metrics))
		lint := exec.Command("promtool", "check", "metrics")
		lint.Stdin = strings.NewReader(metrics)
		testsupport.RunProgram(t, lint)
	}
	makeRefusedReads(400)
	p.waitForAlerts("ReadsRefused")

	blocker := c.ConnectPrimary(t)
	pgtest.Exec(t, blocker, "BEGIN; INSERT INTO entry (amount) VALUES (0)")
	for range 5 {
		c.ExecPrimary(t, "SELECT pg_logical_emit_message(false, 'filler', ''), pg_switch_wal()")
	}
	p.waitForAlerts("SlotNearLimit")
	pgtest.Exec(t, blocker, "ROLLBACK")

	expectOutput(t, []string{"default-staleness", "off", "--admin-url", replica.AdminURL()}, 0, "off")
	p.waitForAlerts("StalenessOverrideActive")
	expectOutput(t, []string{"default-staleness", "reset", "--admin-url", replica.AdminURL()}, 0, "built-in")

	relay.Kill()
	p.waitForAlerts("NodeDown", "ReplicaStale", "NoReplicaServing", "RouterHasNoReplica")
	c.ExecPrimary(t, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
	testsupport.RequireNoError(t, relay.Start())
	p.waitForAlerts("RelayLogRestarted")
	c.Primary.Kill()
	p.waitForAlerts("RelayNotStreaming")
}
