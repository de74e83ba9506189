import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Scanner;

/** Runs one round for each line of input. See runRound in ../drivers_test.go. */
final class JdbcClient {
  private JdbcClient() {}

  public static void main(String[] arguments) throws SQLException {
    long accountId = Long.parseLong(arguments[0]);
    String url = String.format("jdbc:postgresql://%s:%s/%s?sslmode=require&prepareThreshold=1&currentSchema=app",
        System.getenv("PGHOST"), System.getenv("PGPORT"), System.getenv("PGDATABASE"));
    try (Connection connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"));
        Statement plain = connection.createStatement();
        PreparedStatement sleep = connection.prepareStatement("SELECT pg_sleep(60)");
        PreparedStatement insert = connection.prepareStatement("INSERT INTO notes (customer_id, tenant_id, account_id, moods) VALUES (?, ?, ?, ?)");
        PreparedStatement list = connection.prepareStatement("SELECT moods, created::text FROM notes WHERE account_id = ?");
        Scanner input = new Scanner(System.in)) {
      plain.execute("SET TIME ZONE 'Asia/Tokyo'");
      sleep.setQueryTimeout(1); // The driver then sends a cancel request.
      list.setLong(1, accountId);
      while (input.hasNextInt()) {
        int round = input.nextInt();
        insert.setInt(1, round);
        insert.setLong(2, round);
        insert.setLong(3, accountId);
        insert.setArray(4, connection.createArrayOf("mood", new String[] {"sad", "happy"}));
        connection.setAutoCommit(false);
        insert.execute();
        connection.setAutoCommit(true); // Commits.
        System.out.println(String.join("|", describeRows(list), getSqlState(insert), getSqlState(sleep)));
      }
    }
  }

  private static String describeRows(PreparedStatement list) throws SQLException {
    String description = "";
    try (ResultSet rows = list.executeQuery()) {
      while (rows.next()) {
        description = rows.getRow() + "|" + String.join(",", (String[]) rows.getArray(1).getArray()) + "|" + rows.getString(2);
      }
      // The driver looks both up in the catalogs, by the OIDs of the row description.
      String source = rows.getMetaData().getTableName(1) + " " + rows.getMetaData().getColumnTypeName(1);
      return source.equals("notes _mood") ? description : source;
    }
  }

  private static String getSqlState(PreparedStatement statement) {
    try {
      statement.execute();
      return "";
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
