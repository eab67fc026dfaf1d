import java.sql.*;

/** Arguments: the value of autosave, and the orders. */
public class Place {
    public static void main(String[] args) {
        for (int i = 1; i < args.length; i++) {
            var order = args[i];
            new Thread(() -> System.out.println(order + " " + place(order, args[0]))).start();
        }
    }

    static String place(String order, String autosave) {
        var env = System.getenv();
        var url = "jdbc:postgresql://%s:%s/%s?autosave=%s".formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"), autosave);
        try (var conn = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"))) {
            conn.setAutoCommit(false);
            insert(conn, order, "outer");
            var savepoint = conn.setSavepoint();
            insert(conn, order, "undone");
            conn.rollback(savepoint);
            try {
                insert(conn, order, "optional");
            } catch (SQLException e) {
                conn.rollback(savepoint);
            }
            conn.commit();
            return "ok";
        } catch (SQLException e) {
            return e.getMessage().replace('\n', ' ');
        }
    }

    static void insert(Connection conn, String order, String part) throws SQLException {
        try (var insert = conn.prepareStatement("insert into parts values (?, ?) returning clock_timestamp()")) {
            insert.setString(1, order);
            insert.setString(2, part);
            insert.execute();
        }
    }
}
