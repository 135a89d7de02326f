package gavel.gateway.api;

import gavel.gateway.auth.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the interface.
 *
 * @param segments the path's; one in braces matches any id
 * @param role the least that the caller needs, or null if anyone may ask
 * @param growth how many times its body's size a call may hold, once that has been decoded
 * @param isDated whether it is staff's command that counts from when it is read, as a bid does
 * @param query the query parameters that it takes; any other is refused
 */
record Route(
    HttpMethod method,
    List<String> segments,
    @Nullable Role role,
    Consumer<ApiCall> handler,
    List<String> query,
    int maxBody,
    int growth,
    boolean isDated) {
  static final int SMALL_BODY = 256 << 10;
  static final int LARGE_BODY = 32 << 20;

  /** A body, its fields and the command that is made of them. */
  static final int SMALL_GROWTH = 8;

  /** A list is held as rows and cells until it has all been dealt with. */
  static final int LIST_GROWTH = 100;

  /** A workbook is packed. */
  private static final int ZIP_GROWTH = 20;

  static Route of(HttpMethod method, String path, @Nullable Role role, Consumer<ApiCall> handler) {
    return new Route(
        method, Target.split(path), role, handler, List.of(), SMALL_BODY, SMALL_GROWTH, false);
  }

  Route withQuery(String... names) {
    List<String> all = Stream.concat(query.stream(), Stream.of(names)).toList();
    return new Route(method, segments, role, handler, all, maxBody, growth, isDated);
  }

  /** For a write that may name the revision of the sale that its sender saw. */
  Route conditional() {
    return withQuery("based_on");
  }

  Route paged(String... filters) {
    return withQuery(
        Stream.concat(Stream.of("after", "limit"), Stream.of(filters)).toArray(String[]::new));
  }

  Route withLargeBody() {
    return withBodyOf(LARGE_BODY, LIST_GROWTH);
  }

  Route withBodyOf(int mostBytes, int timesOver) {
    return new Route(method, segments, role, handler, query, mostBytes, timesOver, isDated);
  }

  Route dated() {
    return new Route(method, segments, role, handler, query, maxBody, growth, true);
  }

  /** Whether its calls wait for room, since each may need much. */
  boolean takesLargeBodies() {
    return maxBody > SMALL_BODY;
  }

  long heapFor(byte[] body) {
    boolean isZip = body.length > 1 && body[0] == 'P' && body[1] == 'K';
    return (long) body.length * growth * (isZip ? ZIP_GROWTH : 1);
  }

  /** Whether its body is many bids, or many lots, whose ends it may put off. */
  boolean hasRowsThatRaceEnds() {
    return takesLargeBodies()
        && Stream.of("/bids/import", "/catalogue", "/lots").anyMatch(path()::endsWith);
  }

  String path() {
    return "/" + String.join("/", segments);
  }

  boolean matches(List<String> path) {
    if (path.size() != segments.size()) {
      return false;
    }
    for (int i = path.size() - 1; i >= 0; i--) {
      if (!segments.get(i).equals(path.get(i)) && !segments.get(i).startsWith("{")) {
        return false;
      }
    }
    return true;
  }
}
