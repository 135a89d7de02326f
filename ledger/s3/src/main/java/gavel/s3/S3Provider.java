package gavel.s3;

import gavel.ports.Deadlines;
import gavel.ports.ObjectStore;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Opens {@code s3://BUCKET/PREFIX}, with the endpoint and credentials that AWS's tools take. */
public final class S3Provider implements ObjectStore.Provider {
  private static final int CONFLICT = 409;
  private static final Duration SILENCE = Duration.ofMillis(Deadlines.STORE_CALL);

  @Override
  public ObjectStore open(String url, boolean repeats) {
    URI uri = URI.create(url);
    if (uri.getAuthority() == null) {
      throw new IllegalArgumentException(url + " names no bucket; write s3://BUCKET/PREFIX");
    }
    if (uri.getAuthority().endsWith("--x-s3") || uri.getAuthority().endsWith("--xa-s3")) {
      throw new IllegalArgumentException(
          url + " is a directory bucket, which cannot list in order; use a general purpose bucket");
    }
    Map<String, String> environment = System.getenv();
    S3ClientBuilder reaching =
        S3Client.builder()
            .region(Region.of(environment.getOrDefault("AWS_REGION", "us-east-1")))
            .crossRegionAccessEnabled(!hasEndpoint(environment))
            .forcePathStyle(hasEndpoint(environment));
    return open(uri, reaching, SILENCE, repeats);
  }

  static ObjectStore open(URI uri, S3ClientBuilder reaching, Duration silence, boolean repeats) {
    S3Client client =
        reaching
            // Each write carries its MD5, and not every store knows the newer kinds.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                it -> it.retryStrategy(repeats ? repeating() : AwsRetryStrategy.doNotRetry()))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder().connectionTimeout(silence).socketTimeout(silence))
            .build();
    String prefix = uri.getPath().replaceAll("^/+|/+$", "");
    return new S3Store(client, uri.getAuthority(), prefix.isEmpty() ? "" : prefix + "/", silence);
  }

  /** The usual strategy leaves out the conflict of two conditional writes. */
  private static RetryStrategy repeating() {
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .retryOnException(
            it -> it instanceof S3Exception refusal && refusal.statusCode() == CONFLICT)
        .build();
  }

  private static boolean hasEndpoint(Map<String, String> environment) {
    return environment.containsKey("AWS_ENDPOINT_URL")
        || environment.containsKey("AWS_ENDPOINT_URL_S3");
  }
}
