package gavel.sqlite;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One connection to a SQLite file, for one thread at a time. */
public class Sqlite implements AutoCloseable {
  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  public interface Work<T> {
    T run() throws SQLException;
  }

  public Sqlite(Connection connection) {
    this.connection = connection;
  }

  /** Returns only once the work is on disk. */
  public <T> T transaction(Work<T> work) throws SQLException {
    script("BEGIN IMMEDIATE");
    try {
      T result = work.run();
      script("COMMIT");
      return result;
    } catch (SQLException | RuntimeException e) {
      try {
        // The driver closes a statement that meets an I/O error.
        for (PreparedStatement statement : statements.values()) {
          statement.close();
        }
        statements.clear();
        script("ROLLBACK");
      } catch (SQLException alreadyRolledBack) {
        e.addSuppressed(alreadyRolledBack);
      }
      throw e;
    }
  }

  public void update(String sql, Object... values) throws SQLException {
    bind(sql, values).executeUpdate();
  }

  public <T> List<T> rows(String sql, RowReader<T> reader, Object... values) throws SQLException {
    var rows = new ArrayList<T>();
    try (ResultSet row = bind(sql, values).executeQuery()) {
      while (row.next()) {
        rows.add(reader.read(row));
      }
    }
    return rows;
  }

  public <T> @Nullable T first(String sql, RowReader<T> reader, Object... values)
      throws SQLException {
    List<T> rows = rows(sql, reader, values);
    return rows.isEmpty() ? null : rows.getFirst();
  }

  public int script(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }

  private PreparedStatement bind(String sql, Object[] values) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
