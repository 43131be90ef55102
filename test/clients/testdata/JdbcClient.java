import java.net.URI;
import java.sql.*;

public class JdbcClient {
    static Connection connect(String variable, String parameters) throws SQLException {
        URI url = URI.create(System.getenv(variable));
        String[] credentials = url.getUserInfo().split(":");
        return DriverManager.getConnection(
            "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + "?" + parameters, credentials[0], credentials[1]);
    }

    static String queryValue(Connection connection, String sql, String... arguments) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < arguments.length; index++) statement.setString(index + 1, arguments[index]);
            ResultSet rows = statement.executeQuery();
            rows.next();
            return rows.getString(1);
        }
    }

    static void expectEqual(Object actual, Object expected) {
        if (!expected.equals(actual)) throw new AssertionError("got " + actual + ", expected " + expected);
    }

    public static void main(String[] arguments) throws SQLException {
        Connection primary = connect("PRIMARY_URL", "");
        int number = 0;
        for (String parameters : new String[] {"targetServerType=secondary", "autosave=always", "preferQueryMode=simple"}) {
            Connection replica = connect("REPLICA_URL", parameters);
            replica.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED);
            expectEqual(replica.getTransactionIsolation(), Connection.TRANSACTION_REPEATABLE_READ);
            replica.setAutoCommit(false);

            // The driver switches to named statements at their fifth use.
            for (int repetition = 0; repetition < 8; repetition++) {
                primary.createStatement().execute("INSERT INTO note VALUES ('jdbc', " + number++ + ")");
                queryValue(replica, "SELECT set_config('slipstream.min_lsn', ?, true)", queryValue(primary, "SELECT pg_current_wal_insert_lsn()"));
                expectEqual(queryValue(replica, "SELECT count(*) FROM note WHERE client = ?", "jdbc"), String.valueOf(number));
                replica.commit();
            }

            replica.createStatement().execute("SET LOCAL slipstream.min_lsn = 'FFFF/0'; SET LOCAL slipstream.wait_timeout = 10");
            try {
                throw new AssertionError("the read was not refused: " + queryValue(replica, "SELECT count(*) FROM item"));
            } catch (SQLException error) {
                expectEqual(error.getSQLState(), "72000");
            }
            replica.rollback();

            Statement scan = replica.createStatement();
            scan.setFetchSize(64);
            int rowCount = 0;
            for (ResultSet rows = scan.executeQuery("SELECT * FROM item"); rows.next(); ) rowCount++;
            expectEqual(rowCount, 1000);
            ResultSet keys = replica.getMetaData().getPrimaryKeys(null, "public", "item");
            expectEqual(keys.next() ? keys.getString("COLUMN_NAME") : null, "id");
            expectEqual(replica.isValid(60), true);
            replica.close();
        }
        System.out.println("ok");
    }
}
