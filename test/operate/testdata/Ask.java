import java.io.*;
import java.security.Security;
import java.sql.*;

/** Runs each line of its input as a query, and prints the first value. It changes its TLS keys every few records. */
public class Ask {
    public static void main(String[] args) throws Exception {
        Security.setProperty("jdk.tls.keyLimits", "AES/GCM/NoPadding KeyUpdate 2^15, ChaCha20-Poly1305 KeyUpdate 2^15");
        try (var conn = DriverManager.getConnection(args[0], args[1], args[2])) {
            var lines = new BufferedReader(new InputStreamReader(System.in));
            for (String sql; (sql = lines.readLine()) != null; ) {
                var rows = conn.createStatement().executeQuery(sql);
                rows.next();
                System.out.println(rows.getString(1));
            }
        }
    }
}
