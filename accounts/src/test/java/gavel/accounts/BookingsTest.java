package gavel.accounts;

import static gavel.accounts.Samples.ANY_PORT;
import static gavel.accounts.Samples.SECRET;
import static gavel.accounts.Samples.deliver;
import static gavel.accounts.Samples.patientSink;
import static gavel.accounts.Samples.sold;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookingsTest {
  private static final String LOG = SqliteDatabase.FILE + "-wal";

  @TempDir Path data;
  @TempDir Path copy;

  @ParameterizedTest
  @ValueSource(ints = {17, 200, 30_000})
  void aCopyWithADamagedLogIsRefused(int offset) throws Exception {
    try (var receiver =
            Receiver.start(ANY_PORT, null, data, List.of(SECRET), "", (token, _) -> token);
        var sink = patientSink(Samples.url(receiver.address(), "/v1/settlements"), SECRET)) {
      for (int number = 1; number <= 5; number++) {
        deliver(sink, 1, 9, sold(number)).get();
      }
      assertThat(Bookings.read(data)).as("while it runs").hasSize(5);
      assertThat(Bookings.highestToken(data)).isEqualTo(9);
      Files.copy(data.resolve(SqliteDatabase.FILE), copy.resolve(SqliteDatabase.FILE));
      Files.copy(data.resolve(LOG), copy.resolve(LOG));
    }
    assertThat(Bookings.read(data)).as("once it has stopped").hasSize(5);
    assertThat(Bookings.read(copy)).as("as a crash leaves it").hasSize(5);

    byte[] log = Files.readAllBytes(copy.resolve(LOG));
    log[offset] ^= 1;
    Files.write(copy.resolve(LOG), log);

    assertThatIOException().isThrownBy(() -> Bookings.read(copy));
  }

  @Test
  void anEmptyFileIsNotTakenForEmptyBooks() throws Exception {
    Files.createFile(copy.resolve(SqliteDatabase.FILE));

    assertThatIOException().isThrownBy(() -> Bookings.read(copy));
  }
}
