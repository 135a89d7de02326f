package gavel.notify;

import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.WebhookSigningException;
import gavel.mail.Handover;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.json.JsonMapper;

/** Notices for the house's own sender of text messages, signed as Standard Webhooks specifies. */
public final class TextHook implements Courier {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The one answer that says that a message can never be sent. */
  private static final int UNSENDABLE = 422;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
  private final HttpRequest.Builder request;
  private final Webhook signer;
  private final Duration deadline;

  public TextHook(URI url, String secret) {
    this(url, secret, TIMEOUT);
  }

  TextHook(URI url, String secret, Duration deadline) {
    this.deadline = deadline;
    request = HttpRequest.newBuilder(url).header("Content-Type", "application/json");
    try {
      signer = new Webhook(secret);
    } catch (Exception e) {
      throw new IllegalArgumentException("the hook's secret must be whsec_ and then Base64", e);
    }
  }

  @Override
  public Handover deliver(Message message) throws IOException, InterruptedException {
    Notice.Key key = message.key();
    String body =
        JsonMapper.shared()
            .createObjectNode()
            .put("id", message.id())
            .put("type", message.type())
            .put("sale", key.sale())
            .put("lot", key.lot().isEmpty() ? null : key.lot())
            .put("bidder", key.bidder())
            .put("to", message.to())
            .put("text", message.text())
            .put("url", message.url())
            .put("stop_url", message.stopUrl())
            .toString();
    long seconds = Instant.now().getEpochSecond();
    HttpRequest call =
        request
            .copy()
            .header("webhook-id", message.id())
            .header("webhook-timestamp", Long.toString(seconds))
            .header("webhook-signature", sign(message.id(), seconds, body))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    int status = statusOf(call);
    if (status / 100 == 2) {
      return new Handover.Sent();
    }
    if (status == UNSENDABLE) {
      return new Handover.Refused("the text hook answered " + status);
    }
    throw new IOException("the text hook answered " + status);
  }

  /** A request's own timeout would end with the answer's headers. */
  private int statusOf(HttpRequest call) throws IOException, InterruptedException {
    var answer = http.sendAsync(call, HttpResponse.BodyHandlers.discarding());
    try {
      return answer.get(deadline.toMillis(), TimeUnit.MILLISECONDS).statusCode();
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("no whole answer from the text hook: " + e, e);
    } finally {
      answer.cancel(true);
    }
  }

  private String sign(String id, long seconds, String body) {
    try {
      return signer.sign(id, seconds, body);
    } catch (WebhookSigningException e) {
      throw new IllegalStateException("HMAC is unavailable", e);
    }
  }
}
