package knownissues

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"slipstream/internal/admin"
	"slipstream/internal/cluster"
	"slipstream/internal/cluster/clustertest"
	"slipstream/internal/postgres/pgtest"
	"slipstream/internal/testsupport"
)

// waitForSymptom returns nil once isHealthy holds, or the first line of the node's log that contains symptom.
func waitForSymptom(t *testing.T, node *cluster.Node, symptom string, isHealthy func() bool) (err error) {
	t.Helper()
	pgtest.WaitUntil(t, node.Name+" works or logs "+symptom, func() bool {
		log, _ := os.ReadFile(node.LogPath())
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, symptom) {
				err = errors.New(line)
				return true
			}
		}
		return isHealthy()
	})
	return err
}

func TestRowThatPgoutputCannotSendStopsItsRelay(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Source: "pgoutput", Fixture: "CREATE TABLE rule (id int PRIMARY KEY, path jsonpath); CREATE TABLE booking (id int PRIMARY KEY)"})
	// This is the longest path that the server's stack depth lets it parse, within 2%. Sending it needs more.
	c.ExecPrimary(t, `DO $$ DECLARE step_count int := 60000; BEGIN LOOP
		BEGIN INSERT INTO rule VALUES (1, ('$' || repeat('.a', step_count))::jsonpath); EXIT;
		EXCEPTION WHEN statement_too_complex THEN step_count := step_count * 0.98; END;
	END LOOP; END $$`)
	c.ExecPrimary(t, "INSERT INTO booking VALUES (1)")
	replica := c.ConnectReplica(t, 0)
	err := waitForSymptom(t, c.Relays[0], `"the source is disconnected"`, func() (hasRow bool) {
		return replica.QueryRow(t.Context(), "SELECT EXISTS (TABLE booking)").Scan(&hasRow) == nil && hasRow
	})
	testsupport.ExpectKnownIssue(t, "One unusual row stops a pgoutput relay", "54001", err)
}

func TestRelayWithAnEmptyDiskExitsWhileAllHostsAreStandbys(t *testing.T) {
	t.Parallel()
	standby := pgtest.StartPrimary(t, nil).StartStandby(t, nil)
	c := clustertest.Start(t, clustertest.Options{PrimaryDSN: standby.TCPDSN(), ReplicaCount: -1, SkipReadyWait: true})
	relay := c.Relays[0]
	var err error
	if waitForSymptom(t, relay, "waiting for the primary", func() bool { return !relay.IsRunning() }) == nil {
		err = errors.New(cluster.ReadLogTail(relay.LogPath(), 1000))
	}
	testsupport.ExpectKnownIssue(t, "A relay with an empty disk exits during a switchover", "standby", err)
}

func TestMalformedPrimaryExitsWithStatus1(t *testing.T) {
	t.Parallel()
	command := exec.Command(clustertest.BuildExecutable(t), "preflight", "--primary", "host=127.0.0.1 port=invalid")
	var err error
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 2 {
		err = fmt.Errorf("exit status %d: %s", command.ProcessState.ExitCode(), output)
	}
	testsupport.ExpectKnownIssue(t, "Some mistakes in files and flags are handled badly", "exit status 1", err)
}

func TestVerifySkipsAReplicaThatIsDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: 2})
	c.Replicas[1].Kill()
	pgtest.WaitUntil(t, "the relay has lost the replica", func() bool { return len(c.GetRelayStatus(t, 0).Subscribers) == 1 })
	output, _ := exec.Command(clustertest.BuildExecutable(t), "verify", "--admin-url", c.Relays[0].AdminURL()).CombinedOutput() // Only the output matters.
	var err error
	if !strings.Contains(string(output), c.Replicas[1].AdminAddress) {
		err = fmt.Errorf("verify does not name the replica that is down: %s", output)
	}
	testsupport.ExpectKnownIssue(t, "`verify` and `resync` skip a replica that is down", "does not name", err)
}

func TestReplicaThatAdmitsNoRoleIsReady(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{ReplicaCount: -1})
	rules, err := os.OpenFile(c.Primary.DataDirectory()+"/pg_hba.conf", os.O_WRONLY|os.O_APPEND, 0)
	testsupport.RequireNoError(t, err)
	_, err = rules.WriteString("invalid line\n")
	testsupport.RequireNoError(t, errors.Join(err, rules.Close()))
	replica, err := c.AddReplica()
	testsupport.RequireNoError(t, err)
	pgtest.WaitUntil(t, "the replica is ready, or names pg_hba.conf", func() bool {
		err = admin.CheckReady(t.Context(), replica.AdminURL())
		return err == nil || strings.Contains(err.Error(), "pg_hba.conf")
	})
	var issueErr error
	if err == nil {
		issueErr = errors.New("the replica is ready without host rules")
	}
	testsupport.ExpectKnownIssue(t, "A node can be ready too early", "ready", issueErr)
}
