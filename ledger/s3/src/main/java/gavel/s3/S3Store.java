package gavel.s3;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects under one prefix of a bucket. */
record S3Store(S3Client client, String bucket, String root, Duration silence)
    implements ObjectStore {
  private static final int PRECONDITION_FAILED = 412;
  private static final int KEYS_PER_REQUEST = 1000;

  /** A transfer that is slower than this is given up. */
  private static final long LEAST_BYTES_PER_SILENCE = 1 << 20;

  private static final long OBJECT_BYTES = 16 << 20;
  private static final long LISTING_BYTES = 1 << 20;

  @Override
  public boolean create(String name, ByteString content) throws IOException {
    var body =
        RequestBody.fromContentProvider(
            content::newInput, content.size(), "application/octet-stream");
    var request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(root + name)
            .ifNoneMatch("*")
            // A bucket with a default Object Lock refuses a write that has no checksum.
            .contentMD5(Md5Utils.md5AsBase64(content.newInput()))
            .build();
    try {
      call(content.size(), () -> client.putObject(request, body));
      return true;
    } catch (IOException e) {
      if (e.getCause() instanceof S3Exception refusal
          && refusal.statusCode() == PRECONDITION_FAILED) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public ByteString get(String name) throws IOException {
    try {
      var answer = call(0, () -> client.getObject(it -> it.bucket(bucket).key(root + name)));
      Long length = answer.response().contentLength();
      byte[] content =
          call(
              length == null ? OBJECT_BYTES : length,
              () -> {
                try (answer) {
                  return answer.readAllBytes();
                }
              });
      if (length != null && content.length != length) {
        throw new IOException("the store's answer for " + name + " was cut short");
      }
      return UnsafeByteOperations.unsafeWrap(content);
    } catch (IOException e) {
      throw e.getCause() instanceof NoSuchKeyException
          ? new DamagedException(name + " is missing")
          : e;
    }
  }

  @Override
  public List<String> list(String prefix, String after, int most) throws IOException {
    var request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(root + prefix)
            .startAfter(after.isEmpty() ? null : root + after)
            .maxKeys(Math.min(most, KEYS_PER_REQUEST));
    List<String> names = new ArrayList<>();
    ListObjectsV2Response page;
    do {
      page = call(LISTING_BYTES, () -> client.listObjectsV2(request.build()));
      for (S3Object object : page.contents()) {
        String name = object.key().substring(root.length());
        if (name.endsWith("/")) {
          continue;
        }
        if (name.compareTo(names.isEmpty() ? after : names.getLast()) <= 0) {
          throw new IOException(
              "the store does not list names in order from a given one, as an archive needs");
        }
        names.add(name);
      }
      request.continuationToken(page.nextContinuationToken());
    } while (Boolean.TRUE.equals(page.isTruncated()) && names.size() < most);
    return names.stream().limit(most).toList();
  }

  @Override
  public void delete(String name) throws IOException {
    call(0, () -> client.deleteObject(it -> it.bucket(bucket).key(root + name)));
  }

  /**
   * Makes a request that moves up to this many bytes. The client times only its reads, so the
   * request runs on a virtual thread, whose interruption closes the socket that it is blocked on.
   */
  private <T> T call(long bytes, Callable<T> request) throws IOException {
    long millis = silence.toMillis() + silence.toMillis() * bytes / LEAST_BYTES_PER_SILENCE;
    var answer = new FutureTask<>(request);
    Thread.startVirtualThread(answer);
    try {
      return answer.get(millis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(cause.getMessage(), cause);
    } catch (TimeoutException e) {
      throw new IOException("a request did not end within " + millis + " ms", e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("a request was interrupted");
    } finally {
      answer.cancel(true);
    }
  }
}
