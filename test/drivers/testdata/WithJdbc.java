import java.io.StringReader;
import java.sql.*;
import org.postgresql.PGConnection;

public class WithJdbc {
    public static void main(String[] args) throws Exception {
        var env = System.getenv();
        var url = "jdbc:postgresql://%s:%s/%s?prepareThreshold=1"
                .formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"));
        try (var conn = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"))) {
            var plain = conn.createStatement();
            plain.execute("set app.driver = 'jdbc'; create table jdbc_loads (id serial primary key, city text)");
            var record = conn.prepareStatement("insert into ledger (n) values (?)");
            record(record, 1);

            conn.setAutoCommit(false);
            record(record, 2);
            var query = conn.prepareStatement("select generate_series(1, 100)");
            query.setFetchSize(10);
            int sum = 0;
            for (var rows = query.executeQuery(); rows.next(); sum += rows.getInt(1)) {
                if (rows.getInt(1) == 35) {
                    plain.execute("select gate()");
                }
            }
            assert sum == 5050;
            var savepoint = conn.setSavepoint();
            record(record, 99);
            conn.rollback(savepoint);
            record(record, 3);
            conn.commit();

            conn.setAutoCommit(true);
            record(record, 4);
            var insert = conn.prepareStatement("insert into jdbc_loads (city) values (?)", Statement.RETURN_GENERATED_KEYS);
            for (int n = 0; n < 500; n++) {
                insert.setString(1, "city " + n);
                insert.addBatch();
            }
            assert insert.executeBatch().length == 500 && insert.getGeneratedKeys().next();
            var copy = conn.unwrap(PGConnection.class).getCopyAPI();
            assert copy.copyIn("copy jdbc_loads (city) from stdin", new StringReader("Oslo\nLima\n")) == 2;
            assert conn.getMetaData().getPrimaryKeys(null, null, "jdbc_loads").next();

            conn.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            assert conn.getTransactionIsolation() == Connection.TRANSACTION_SERIALIZABLE;
            var count = plain.executeQuery("select count(*) from jdbc_loads");
            assert count.next() && count.getInt(1) == 502 && conn.isValid(30);
        }
    }

    static void record(PreparedStatement record, int n) throws SQLException {
        record.setInt(1, n);
        assert record.executeUpdate() == 1;
    }
}
