import java.sql.*;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.*;

/** The shop in JDBC. ../shop.go describes the requests. */
public class Shop {
    static Connection db;

    static PreparedStatement bind(PreparedStatement statement, Object... values) throws SQLException {
        for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
        return statement;
    }

    static List<Object> firstColumn(ResultSet rows) throws SQLException {
        var values = new ArrayList<>();
        while (rows.next()) values.add(rows.getObject(1));
        return values;
    }

    static List<Object> run(String sql, Object... values) throws SQLException {
        try (var statement = bind(db.prepareStatement(sql), values)) {
            return statement.execute() ? firstColumn(statement.getResultSet()) : List.of();
        }
    }

    static List<Object> create(long account, String token) throws SQLException {
        run("select name from accounts where id = ?", account);
        try (var order = db.prepareStatement("insert into orders (account_id, token, note) values (?, ?, ?)", Statement.RETURN_GENERATED_KEYS);
             var items = db.prepareStatement("insert into items (order_id, name) values (?, ?)", new String[] {"id"})) {
            bind(order, account, token, token).executeUpdate();
            var keys = order.getGeneratedKeys();
            keys.next();
            long id = keys.getLong("id"), created = ChronoUnit.MICROS.between(Instant.EPOCH, keys.getTimestamp("created_at").toInstant());
            var seen = new ArrayList<Object>(List.of(id, keys.getObject("uuid"), created));
            for (var suffix : List.of("a", "b")) bind(items, id, token + suffix).addBatch();
            items.executeBatch();
            seen.addAll(firstColumn(items.getGeneratedKeys()));
            return seen;
        }
    }

    /** Draws the new item's id first, as Hibernate does. */
    static List<Object> update(long id, String token) throws SQLException {
        var item = run("select nextval('items_id_seq')");
        run("insert into items (id, order_id, name) values (?, ?, ?)", item.get(0), id, token);
        run("update orders set note = ?, updated_at = current_timestamp where id = ?", token, id);
        return item;
    }

    static List<Object> delete(long id) throws SQLException {
        run("delete from items where order_id = ?", id);
        run("delete from orders where id = ?", id);
        return List.of(id);
    }

    static List<Object> answer(String[] words) throws SQLException {
        db.setAutoCommit(words[0].equals("read"));
        var seen = switch (words[0]) {
            case "create" -> create(Long.parseLong(words[1]), words[2]);
            case "update" -> update(Long.parseLong(words[1]), words[2]);
            case "delete" -> delete(Long.parseLong(words[1]));
            case "tag" -> run("insert into tags (name) values (?) on conflict do nothing returning id", words[1]);
            default -> run("select * from orders where account_id = ? order by id desc limit 10", Long.parseLong(words[1]));
        };
        if (!db.getAutoCommit()) db.commit();
        return seen;
    }

    public static void main(String[] arguments) throws SQLException {
        var env = System.getenv();
        var url = "jdbc:postgresql://%s:%s/%s".formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"));
        db = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"));
        for (var input = new Scanner(System.in); input.hasNextLine(); ) {
            try {
                var reply = new StringJoiner(" ").add("ok");
                for (var value : answer(input.nextLine().split(" "))) reply.add(value.toString());
                System.out.println(reply);
            } catch (SQLException e) {
                System.out.println("error " + e.getMessage().replace('\n', ' '));
                if (!db.getAutoCommit()) db.rollback();
            }
        }
    }
}
