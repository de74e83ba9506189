import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;

/** Usage: UpdateRows DSN. Sets the column paid of customers 0 and 1 to 9, each through an updatable ResultSet. */
public class UpdateRows {
  public static void main(String[] arguments) throws Exception {
    URI uri = new URI(arguments[0]);
    String[] credentials = uri.getUserInfo().split(":");
    String url = "jdbc:postgresql://" + uri.getHost() + ":" + uri.getPort() + uri.getPath();
    try (Connection connection = DriverManager.getConnection(url, credentials[0], credentials[1]);
        Statement statement = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)) {
      for (int customerId = 0; customerId < 2; customerId++) {
        ResultSet rows = statement.executeQuery("SELECT * FROM invoices WHERE customer_id = " + customerId);
        rows.next();
        rows.updateInt("paid", 9);
        rows.updateRow();
      }
    }
  }
}
