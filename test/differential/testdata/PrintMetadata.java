import java.sql.*;
import java.util.*;

/** Prints what DatabaseMetaData reports about the tables of the schemas public and sales. */
public class PrintMetadata {
    /** These depend on the server's statistics or OIDs. */
    static final Set<String> OMITTED_COLUMNS = Set.of("CARDINALITY", "PAGES");

    static void printRows(String label, ResultSet rows) throws SQLException {
        List<String> lines = new ArrayList<>();
        while (rows.next()) {
            StringBuilder line = new StringBuilder(label);
            for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
                String name = rows.getMetaData().getColumnLabel(index).toUpperCase();
                if (!OMITTED_COLUMNS.contains(name)) {
                    line.append(' ').append(name).append('=').append(rows.getString(index));
                }
            }
            lines.add(line.toString());
        }
        lines.stream().sorted().forEach(System.out::println);
    }

    public static void main(String[] arguments) throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:" + arguments[0] + "/" + arguments[1];
        try (Connection connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
            DatabaseMetaData metadata = connection.getMetaData();
            String[] kinds = {"TABLE", "PARTITIONED TABLE", "VIEW"};
            for (String schema : List.of("public", "sales")) {
                printRows("table", metadata.getTables(null, schema, "%", kinds));
                printRows("column", metadata.getColumns(null, schema, "%", "%"));
                for (ResultSet tables = metadata.getTables(null, schema, "%", kinds); tables.next();) {
                    String table = tables.getString("TABLE_NAME");
                    printRows("primary", metadata.getPrimaryKeys(null, schema, table));
                    printRows("imported", metadata.getImportedKeys(null, schema, table));
                    printRows("exported", metadata.getExportedKeys(null, schema, table));
                    printRows("unique", metadata.getIndexInfo(null, schema, table, true, true));
                }
            }
        }
    }
}
