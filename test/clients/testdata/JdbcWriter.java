import java.io.StringReader;
import java.net.URI;
import java.sql.*;
import org.postgresql.PGConnection;

public class JdbcWriter {
    static void expectRows(PreparedStatement count, int expected, boolean isOnReplica) throws SQLException {
        ResultSet rows = count.executeQuery();
        rows.next();
        if (rows.getInt(1) != expected || rows.getBoolean(2) != isOnReplica)
            throw new AssertionError("got " + rows.getInt(1) + " rows, expected " + expected + "; on a replica: " + rows.getBoolean(2));
    }

    public static void main(String[] arguments) throws Exception {
        URI url = URI.create(System.getenv("REPLICA_URL"));
        String[] credentials = url.getUserInfo().split(":");
        int number = 0;
        for (String parameters : new String[] {"targetServerType=primary", "autosave=always", "preferQueryMode=simple"}) {
            Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + "?" + parameters, credentials[0], credentials[1]);
            if (connection.getTransactionIsolation() != Connection.TRANSACTION_READ_COMMITTED) throw new AssertionError("isolation level");
            PreparedStatement insert = connection.prepareStatement("INSERT INTO note VALUES ('jdbc', ?)");
            PreparedStatement count = connection.prepareStatement("SELECT count(*), (current_setting('slipstream_gateway.is_routed', true) IS NOT NULL) FROM note WHERE client = 'jdbc'");
            // The driver names a statement at its fifth use.
            for (int round = 0; round < 7; round++) {
                connection.setAutoCommit(false);
                for (int index = 0; index < 3; index++) {
                    insert.setInt(1, number++);
                    insert.addBatch();
                }
                insert.executeBatch();
                expectRows(count, number, false);
                connection.commit();
                connection.setReadOnly(true);
                expectRows(count, number, true);
                connection.commit();
                connection.setReadOnly(false);
                connection.setAutoCommit(true);
                connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY note FROM STDIN", new StringReader("jdbc\t" + number++ + "\n"));
                expectRows(count, number, true);
            }
            connection.close();
        }
        System.out.println("ok");
    }
}
