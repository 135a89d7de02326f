package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The shipped jars, with the variables that a pod's service account sets, and a stand-in for AWS.
 */
class WebIdentityIT {
  private static final String ROLE =
      """
      <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
      <AccessKeyId>THEPODS</AccessKeyId><SecretAccessKey>dummy</SecretAccessKey>
      <SessionToken>dummy</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
      </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>""";

  private final List<String> exchanged = new CopyOnWriteArrayList<>();
  private final List<String> signatures = new CopyOnWriteArrayList<>();

  @Test
  void theArchiveIsReadUnderThePodsRole(@TempDir Path temp) throws Exception {
    Secrets.generate(temp.resolve("secrets"));
    var aws = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    aws.createContext("/", this::answer);
    aws.start();
    ProcessBuilder check =
        Run.command(
            Run.GAVEL,
            "restore",
            "--archive=s3://bucket/prefix",
            "--check",
            "--secrets=" + temp.resolve("secrets"));
    check.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    check
        .environment()
        .putAll(
            Map.of(
                "AWS_ENDPOINT_URL", "http://127.0.0.1:" + aws.getAddress().getPort(),
                "AWS_EC2_METADATA_DISABLED", "true",
                "AWS_REGION", "eu-west-2",
                "AWS_ROLE_ARN", "arn:aws:iam::000000000000:role/dummy",
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                    Files.writeString(temp.resolve("token"), "pods-token").toString()));
    try {
      String said = Run.of(check).err();

      assertThat(exchanged).as(said).singleElement().asString().contains("Token=pods-token");
      assertThat(signatures).as(said).isNotEmpty().allMatch(it -> it.contains("=THEPODS/"));
    } finally {
      aws.stop(0);
    }
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      boolean isSts = call.getRequestMethod().equals("POST");
      if (isSts) {
        exchanged.add(new String(call.getRequestBody().readAllBytes(), UTF_8));
      } else {
        signatures.add(call.getRequestHeaders().getFirst("Authorization"));
      }
      call.sendResponseHeaders(200, 0);
      call.getResponseBody().write((isSts ? ROLE : "<ListBucketResult/>").getBytes(UTF_8));
    }
  }
}
