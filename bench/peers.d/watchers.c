// The watchers of one lot, the same for every server.
//
//   watchers plain|nats ADDRESS PORT PATH SUBSCRIPTION
//
// Obeys lines on its input, and answers each but "due" with one line:
//
//   join N       connects watchers until there are N
//   due V NANOS  version V was due at that wall-clock time; given in rising order
//   report       waits for every watcher to hold the last of those versions, then prints, over all
//                pairs of such a version and a watcher, the time until it held that or a newer one
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

#include "../../experiments/fan-out/pong.h"

enum { READERS = 3, JOINERS = 16, MAX_WATCHERS = 1 << 16, MAX_VERSIONS = 1 << 20, MAX_MOVES = 1 << 24 };
enum { BUCKETS = 100000, BUCKET_NS = 100000, PATIENCE_MS = 10000, MAX_FRAME = 2048 };

typedef struct { int fd, kept; _Atomic long version; char rest[MAX_FRAME]; } Watcher;
typedef struct { long from, to, at; } Move;
typedef struct { int poller; _Atomic long moved; long counted; Move *moves; pthread_t thread; } Reader;

static Watcher watchers[MAX_WATCHERS];
static Reader readers[READERS];
static long due[MAX_VERSIONS], pairs[BUCKETS];
static int joined, wanted, nats;
static struct sockaddr_in server = {AF_INET};
static const char *path, *subscription;
static _Atomic int payload, next_to_join, leaving;

static void require(int ok, const char *otherwise) {
  if (!ok) fprintf(stderr, "watchers: %s\n", otherwise), exit(1);
}

static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec * 1000000000 + t.tv_nsec;
}

static void say(int fd, const char *text) {
  char frame[132] = {0x81, 0x80 | strlen(text)};  // The mask is zero.
  int size = 6 + snprintf(frame + 6, 126, "%s", text);
  require(size < 132 && write(fd, frame, size) == size, "cannot subscribe");
}

// Reads up to the end of some text and no further, so that no frame is lost.
static void skip_past(int fd, const char *text) {
  char bytes[MAX_FRAME], *found = 0;
  while (!found) {
    long got = recv(fd, bytes, sizeof bytes, MSG_PEEK);
    require(got > 0, "the server refused a watcher");
    found = memmem(bytes, got, text, strlen(text));
  }
  require(read(fd, bytes, found - bytes + strlen(text)) > 0, "cannot read");
}

static void join(Watcher *w, int index) {
  int on = 1;
  require((w->fd = socket(AF_INET, SOCK_STREAM, 0)) >= 0, "too few open files are allowed");
  setsockopt(w->fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(w->fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  setsockopt(w->fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
  setsockopt(w->fd, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){10, 0}, sizeof(struct timeval));
  struct sockaddr_in from = {AF_INET, 0, {htonl(0x7F0E0001 + index % 16)}};
  if (server.sin_addr.s_addr != htonl(INADDR_LOOPBACK)) from.sin_addr.s_addr = INADDR_ANY;
  require(!bind(w->fd, (void *)&from, sizeof from) && !connect(w->fd, (void *)&server, sizeof server),
          "cannot connect");
  dprintf(w->fd, "GET %s HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
          "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n", path);
  skip_past(w->fd, "\r\n\r\n");
  if (*subscription) say(w->fd, subscription);
  if (nats) skip_past(w->fd, "PONG\r\n");
  epoll_ctl(readers[index % READERS].poller, EPOLL_CTL_ADD, w->fd, &(struct epoll_event){EPOLLIN, {w}});
}

// Several at once, since each join waits for a few round trips.
static void *join_some(void *unused) {
  for (int i; (i = next_to_join++) < wanted;) join(watchers + i, i);
  return 0;
}

// Slowly, because a server that misses a reset keeps that watcher for the next round.
static void leave(void) {
  leaving = 1;
  for (Reader *r = readers; r < readers + READERS; r++) pthread_join(r->thread, 0);
  for (int i = 0; i < joined; i++) {
    close(watchers[i].fd);
    if (i % 16 == 0) usleep(1000);
  }
}

// NATS may put several messages in a frame.
static long newest_in(char *at, char *end, long held) {
  while ((at = memmem(at, end - at, "\"version\":", 10))) {
    long version = strtol(at + 10, &at, 10);
    require(version >= held && version < MAX_VERSIONS, "a watcher was sent an older version");
    held = version;
  }
  return held;
}

static void drain(Reader *r, Watcher *w) {
  char bytes[1 << 16];
  memcpy(bytes, w->rest, w->kept);
  long got = recv(w->fd, bytes + w->kept, sizeof bytes - w->kept, MSG_DONTWAIT), at = 0;
  require(got > 0, "the server dropped a watcher");
  long held = w->version;
  for (got += w->kept; got - at >= 2;) {
    unsigned char *frame = (unsigned char *)bytes + at;
    int head = frame[1] == 126 ? 4 : 2;
    if (got - at < head) break;
    int size = head == 4 ? frame[2] << 8 | frame[3] : frame[1];
    if (got - at < head + size) break;
    require(answer_if_ping(w->fd, frame), "cannot answer a ping");
    held = newest_in(bytes + at + head, bytes + at + head + size, held);
    if (w == watchers && size > payload) payload = size;
    at += head + size;
  }
  require(got - at <= MAX_FRAME && r->moved < MAX_MOVES, "too much arrived");
  memcpy(w->rest, bytes + at, w->kept = got - at);
  if (held > w->version) r->moves[r->moved] = (Move){w->version, held, now()}, r->moved++;
  w->version = held;
}

// Polls, because on loopback the waking of a reader is charged to the server's core.
static void *read_all(void *reader) {
  for (struct epoll_event events[256]; !leaving;) {
    int ready = epoll_wait(((Reader *)reader)->poller, events, 256, 0);
    for (int i = 0; i < ready; i++) drain(reader, events[i].data.ptr);
    if (ready < 32) usleep(150);
  }
  return 0;
}

static double quantile_ms(double rank) {
  for (long bucket = 0, seen = 0; bucket < BUCKETS; bucket++)
    if ((seen += pairs[bucket]) >= rank) return (bucket + 1.0) * BUCKET_NS / 1e6;
  return INFINITY;
}

// A pair that never arrived is in no bucket, so it counts as infinitely slow.
static void report(long changes, long last) {
  long deadline = now() + PATIENCE_MS * 1000000L;
  for (int i = 0; i < joined; i++)
    while (watchers[i].version < last && now() < deadline) usleep(1000);
  for (Reader *r = readers; r < readers + READERS; r++)
    for (; r->counted < r->moved; r->counted++) {
      Move move = r->moves[r->counted];
      for (long v = move.from + 1; v <= move.to; v++) {
        long bucket = (move.at - due[v]) / BUCKET_NS;
        if (due[v] && bucket < BUCKETS) pairs[bucket < 0 ? 0 : bucket]++;
      }
    }
  double all = (double)changes * joined;
  printf("%.1f %.1f %.1f %d\n", quantile_ms(all * .5), quantile_ms(all * .99), quantile_ms(all), payload);
  memset(pairs, 0, sizeof pairs);
  memset(due, 0, sizeof due);
}

int main(int argc, char **argv) {
  require(argc == 6 && inet_aton(argv[2], &server.sin_addr),
          "usage: watchers plain|nats ADDRESS PORT PATH SUBSCRIPTION");
  nats = !strcmp(argv[1], "nats"), path = argv[4], subscription = argv[5];
  server.sin_port = htons(atoi(argv[3]));
  for (Reader *r = readers; r < readers + READERS; r++) {
    *r = (Reader){.poller = epoll_create1(0), .moves = calloc(MAX_MOVES, sizeof(Move))};
    pthread_create(&r->thread, 0, read_all, r);
  }
  long changes = 0, version = 0, count, nanos;
  for (char line[128]; fgets(line, sizeof line, stdin); fflush(stdout)) {
    if (sscanf(line, "join %ld", &count) == 1 && count <= MAX_WATCHERS) {
      pthread_t joiners[JOINERS];
      next_to_join = joined, wanted = count;
      for (int i = 0; i < JOINERS; i++) pthread_create(joiners + i, 0, join_some, 0);
      for (int i = 0; i < JOINERS; i++) pthread_join(joiners[i], 0);
      joined = count;
      puts("joined");
    } else if (sscanf(line, "due %ld %ld", &version, &nanos) == 2 && version < MAX_VERSIONS) {
      due[version] = nanos, changes++;
    } else {
      require(!strcmp(line, "report\n") && changes, "bad input");
      report(changes, version);
      changes = 0;
    }
  }
  leave();
}
