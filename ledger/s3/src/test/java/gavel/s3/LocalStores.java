package gavel.s3;

import gavel.ports.ObjectStore;
import java.net.URI;
import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Opens stores on this machine, with no look at the environment's credentials. */
final class LocalStores {
  private LocalStores() {}

  static ObjectStore open(int port, String url, Duration silence) {
    return open(port, url, silence, false);
  }

  static ObjectStore open(int port, String url, Duration silence, boolean repeats) {
    var reaching =
        S3Client.builder()
            .region(Region.US_EAST_1)
            .endpointOverride(URI.create("http://127.0.0.1:" + port))
            .forcePathStyle(true)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create("dummy", "dummy")));
    return S3Provider.open(URI.create(url), reaching, silence, repeats);
  }
}
