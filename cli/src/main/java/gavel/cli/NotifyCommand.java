package gavel.cli;

import gavel.gateway.auth.NoticeCodes;
import gavel.gateway.auth.Tokens;
import gavel.mail.Mail;
import gavel.mail.Mailer;
import gavel.notify.Notifier;
import gavel.notify.TextHook;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "notify",
    description = "Tells a house's bidders their news by mail or text, in the foreground.",
    footer = NodeOptions.FOOTER)
final class NotifyCommand implements Callable<Integer> {
  private static final int MAX_CONNECTIONS = 250;

  @Option(names = "--house", description = "The auction house.")
  String house = Demo.HOUSE;

  @Option(names = "--from", required = true, paramLabel = "ADDRESS", description = "The sender.")
  String from;

  @Mixin MailOptions mail;

  @Option(
      names = "--text-hook",
      paramLabel = "URL",
      description = "Gets each text message to send.")
  @Nullable URI hook;

  @Option(
      names = "--text-secret-file",
      paramLabel = "FILE",
      description = "Holds the whsec_ secret that signs those calls.")
  @Nullable Path hookSecret;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "To the mail server, and to the hook.")
  int connections = 16;

  @Mixin SecretsSource source;

  @Option(
      names = "--gateway",
      split = ",",
      paramLabel = "URL",
      description = "With --secrets: some gateways.")
  List<String> gateways = new ArrayList<>();

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for them.")
  @Nullable Path caFile;

  @Option(names = "--url", description = "With --secrets: the address of the house's pages.")
  @Nullable URI url;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "With --secrets: holds what is still to be sent.")
  @Nullable Path data;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return NodeOptions.serve("notify", null, start(InstantSource.system()));
  }

  Notifier start(InstantSource clock) throws IOException {
    if (!Mail.isAddress(from)) {
      throw new CommandFailure("--from must be one address, such as bids@example.com");
    }
    if (connections < 1 || connections > MAX_CONNECTIONS) {
      throw new CommandFailure("--connections must be from 1 to " + MAX_CONNECTIONS);
    }
    if (source.file == null) {
      useLocalCluster();
    }
    Mailer mailer = mail.mailer();
    if (gateways.isEmpty() || url == null || data == null || mailer == null) {
      throw new CommandFailure("--secrets needs --gateway, --url, --data and --mail");
    }
    String pages = url.toASCIIString().replaceAll("/$", "");
    if (!pages.matches("https?://[^/?#]+")) {
      throw new CommandFailure("--url must be like https://bid.example.com");
    }
    List<String> secrets = source.read().token();
    return new Notifier(
        new Notifier.Settings(
            new ViewerApi(gateways, caFile, new Tokens(secrets), house),
            house,
            data,
            pages,
            bidder -> NoticeCodes.of(secrets.getFirst(), house, bidder),
            mailer,
            from,
            textHook(),
            connections,
            clock));
  }

  private void useLocalCluster() throws IOException {
    gateways = gateways.isEmpty() ? source.folder.read().gateways() : gateways;
    url = url == null ? URI.create(gateways.getFirst()) : url;
    data = data == null ? source.folder.dataDir("notify") : data;
    if (mail.url == null) {
      Path folder = source.folder.path().resolve("mail");
      mail.url = folder.toUri();
      LoggerFactory.getLogger("Notify").info("mail goes to the folder {}", folder);
    }
  }

  private @Nullable TextHook textHook() throws IOException {
    if (hook == null && hookSecret == null) {
      return null;
    }
    if (hook == null || hookSecret == null) {
      throw new CommandFailure("--text-hook and --text-secret-file need each other");
    }
    return new TextHook(hook, Files.readString(hookSecret).strip());
  }
}
