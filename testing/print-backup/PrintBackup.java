import gavel.cli.Secrets;
import gavel.cli.operator.BackupInput;
import java.io.IOException;
import java.nio.file.Path;

/** Decrypts a backup to standard output. Arguments: BACKUP SECRETS. */
final class PrintBackup {
  public static void main(String[] words) throws IOException {
    try (var in = BackupInput.open(Path.of(words[0]), Secrets.read(Path.of(words[1])).cluster())) {
      in.transferTo(System.out);
    }
    System.out.flush();
  }
}
