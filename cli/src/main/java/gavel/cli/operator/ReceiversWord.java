package gavel.cli.operator;

import gavel.accounts.Bookings;
import gavel.accounts.LatestBookings;
import gavel.cli.CommandFailure;
import gavel.cli.Secrets;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Inspect;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/**
 * How far the cluster's receiver has booked, which is all that can show that an archive has lost
 * its end.
 *
 * @param latest by shard
 * @param lastEpoch the latest from which it has heard
 * @param ownReceivers how many houses it knows to book elsewhere
 * @param unasked why there is no such word, or ""
 */
record ReceiversWord(
    Map<Integer, Instant> latest, long lastEpoch, int ownReceivers, String unasked) {
  static final ReceiversWord NOT_NEEDED = new ReceiversWord(Map.of(), 0, 0, "");

  /** Fails if a receiver that could say is not heard, unless the operator accepts that. */
  static ReceiversWord ask(RestoreCommand options, Secrets secrets) throws IOException {
    TargetCluster target = options.target;
    if (target.ledgers.isEmpty()) {
      Path books =
          options.data == null && target.folder.exists() ? ExportedBooks.in(target.folder) : null;
      return books == null || !Files.isDirectory(books)
          ? without("neither --ledger nor --dir leads to the receiver")
          : new ReceiversWord(
              Bookings.latest(books),
              Epoch.of(Bookings.highestToken(books)),
              Bookings.ownReceivers(books),
              "");
    }
    Optional<URI> url = receiverOf(target, secrets);
    if (url.isEmpty()) {
      return without("no ledger node says where the receiver is");
    }
    try {
      return LatestBookings.ask(url.get(), secrets.webhook(), secrets::authorities)
          .map(
              it ->
                  new ReceiversWord(
                      it.byShard(), Epoch.of(it.highestToken()), it.ownReceivers(), ""))
          .orElse(without("only the bundled receiver can say how far it has booked"));
    } catch (IOException e) {
      String silence =
          "the receiver at %s does not say how far it has booked (%s)"
              .formatted(url.get(), e.getMessage());
      if (options.shortfall.accepted) {
        return without(silence);
      }
      throw new CommandFailure(
          silence
              + ", so the archive may lack settled lots. Start it, at this release, or give"
              + " --bookings, or if its books are lost too, --incomplete-bookings",
          e);
    }
  }

  private static ReceiversWord without(String why) {
    return new ReceiversWord(Map.of(), 0, 0, why);
  }

  private static Optional<URI> receiverOf(TargetCluster target, Secrets secrets) {
    Ask inspect = Ask.newBuilder().setInspect(Inspect.newBuilder().setStatusOnly(true)).build();
    try (Ledgers ledgers = Ledgers.of(target.ledgers, secrets)) {
      return target.ledgers.stream().map(address -> ledgers.ask(address, inspect)).toList().stream()
          .map(answer -> answer.join().getInspection().getAccountsUrl())
          .filter(url -> !url.isEmpty())
          .findFirst()
          .map(URI::create);
    }
  }
}
