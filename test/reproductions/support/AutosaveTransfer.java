import java.sql.*;

/** Runs a transfer with autosave=always, terminates the backend on the credited shard, ignores the next statement's error and commits. */
public class AutosaveTransfer {
  public static void main(String[] arguments) throws SQLException {
    String routerUrl = arguments[0], creditedShardUrl = arguments[1], debitedId = arguments[2];
    boolean terminatesBackend = arguments[3].equals("1");
    try (Connection connection = DriverManager.getConnection(routerUrl + "&autosave=always"); Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("UPDATE accounts SET note = 'visited' WHERE customer_id = " + debitedId);
      statement.execute("UPDATE accounts SET balance = CASE customer_id WHEN " + debitedId + " THEN -100 ELSE 100 END WHERE customer_id IN (1, 2)");
      if (terminatesBackend) {
        try (Connection shard = DriverManager.getConnection(creditedShardUrl)) {
          shard.createStatement().execute(
              "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL");
        }
      }
      try {
        statement.execute("UPDATE accounts SET note = 'optional' WHERE customer_id = " + debitedId);
      } catch (SQLException error) {
        System.out.print("the optional statement got " + error.getSQLState() + ", ");
      }
      connection.commit();
      System.out.println("commit succeeded");
    } catch (SQLException error) {
      System.out.println("commit got " + error.getSQLState());
    }
  }
}
