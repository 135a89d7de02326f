// A crowd of watchers of one lot, and one bidder whose bids all win.
//
//   crowd PORT TOKEN WATCHERS BIDS_A_SECOND SECONDS SERVER_PID
//
// Bid-to-screen is counted for every pair of a bid and a watcher, from when the bid was due.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

#include "pong.h"

enum { READERS = 2, BUCKETS = 100000, BUCKET_NS = 50000, BUFFER = 1 << 16, SECONDS_TO_SETTLE = 3 };
typedef struct { long count[BUCKETS]; } Histogram;
typedef struct { int fd, kept; long version; char rest[512]; } Client;

static int port, watchers, rate;
static Client *clients;
static Histogram screens[READERS], receipts;
static _Atomic long start, base, ready, messages, done;

static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000 + t.tv_nsec;
}

static void require(int ok, const char *what) {
  if (!ok) perror(what), exit(1);
}

static long due(long bid) { return start + bid * 1000000000 / rate; }

static void count(Histogram *h, long ns) {
  h->count[ns < 0 ? 0 : ns / BUCKET_NS < BUCKETS ? ns / BUCKET_NS : BUCKETS - 1]++;
}

static double quantile(const Histogram *h, double q) {
  long all = 0, seen = 0;
  int i = 0;
  for (int b = 0; b < BUCKETS; b++) all += h->count[b];
  while ((seen += h->count[i]) < q * all) i++;
  return (i + 1.0) * BUCKET_NS / 1e6;
}

static int frame(char *out, const char *text) {
  int size = strlen(text), head = size < 126 ? 6 : 8;
  memset(out, 0, head);
  out[0] = 0x81, out[1] = 0x80 | (size < 126 ? size : 126);
  if (size >= 126) out[2] = size >> 8, out[3] = size;
  memcpy(out + head, text, size);
  return head + size;
}

static int join(int index, const char *first) {
  static const char hello[] = "GET /v1/stream HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\n"
      "Connection: Upgrade\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
      "Sec-WebSocket-Version: 13\r\n\r\n";
  char bytes[1024];
  int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
  struct sockaddr_in from = {AF_INET, 0, {htonl(0x7F160001 + index % 16)}};
  struct sockaddr_in to = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  require(!bind(fd, (void *)&from, sizeof from) && !connect(fd, (void *)&to, sizeof to), "connect");
  require(write(fd, hello, sizeof hello - 1) > 0 && read(fd, bytes, sizeof bytes) > 0, "handshake");
  require(write(fd, bytes, frame(bytes, first)) > 0, "write");
  return fd;
}

// Calls back with each whole message that has arrived, and its version.
static void drain(Client *c, Histogram *h, void (*take)(Client *, Histogram *, char *, long)) {
  char bytes[BUFFER];
  memcpy(bytes, c->rest, c->kept);
  long got = recv(c->fd, bytes + c->kept, BUFFER - c->kept, MSG_DONTWAIT), at = 0;
  if (got <= 0) return;
  for (got += c->kept; got - at >= 2;) {
    unsigned char *p = (unsigned char *)bytes + at;
    int head = p[1] == 126 ? 4 : 2;
    if (got - at < head) break;
    int size = head == 4 ? p[2] << 8 | p[3] : p[1];
    if (got - at < head + size) break;
    require(answer_if_ping(c->fd, p), "pong");
    char *version = memmem(p + head, size, "\"version\":", 10);
    if (version) take(c, h, (char *)p + head, atol(version + 10));
    at += head + size;
  }
  memcpy(c->rest, bytes + at, c->kept = got - at);
}

static void shown(Client *c, Histogram *h, char *json, long version) {
  require(version > c->version, "a version went back");
  if (!c->version) ready++, base = version;
  else for (long v = c->version, t = now(); v < version; v++) count(h, t - due(v - base));
  c->version = version;
  messages++;
}

static void answered(Client *c, Histogram *h, char *json, long version) {
  if (!memcmp(json, "{\"type\":\"receipt\"", 17)) count(h, now() - due(c->version++));
}

// Polls rather than sleeps in epoll: on loopback, waking a reader is charged to the writer.
static void *reader(void *arg) {
  long me = (long)arg;
  int poller = epoll_create1(0);
  struct epoll_event events[256];
  for (int i = me; i < watchers; i += READERS) {
    clients[i].fd = join(i, "{\"type\":\"watch\",\"sale\":\"s\",\"lot\":\"1\"}");
    epoll_ctl(poller, EPOLL_CTL_ADD, clients[i].fd, &(struct epoll_event){EPOLLIN, {clients + i}});
  }
  while (!done) {
    int n = epoll_wait(poller, events, 256, 0);
    for (int i = 0; i < n; i++) drain(events[i].data.ptr, screens + me, shown);
    if (n < 32) usleep(200);
  }
  return 0;
}

static long resident_kb(const char *pid) {
  char path[64], line[256];
  long kb = 0;
  snprintf(path, sizeof path, "/proc/%s/status", pid);
  FILE *status = fopen(path, "r");
  while (fgets(line, sizeof line, status)) sscanf(line, "VmRSS: %ld", &kb);
  fclose(status);
  return kb;
}

static double cpu_seconds(const char *pid) {
  clockid_t clock;
  struct timespec t;
  require(!clock_getcpuclockid(atoi(pid), &clock) && !clock_gettime(clock, &t), "cpu time");
  return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
  require(argc == 7, "usage");
  port = atoi(argv[1]), watchers = atoi(argv[3]), rate = atoi(argv[4]);
  long bids = (long)rate * atoi(argv[5]), before = resident_kb(argv[6]), began = now(), sent = 0;
  char text[1024], out[BUFFER];
  clients = calloc(watchers + 1, sizeof *clients);
  snprintf(text, sizeof text, "{\"type\":\"auth\",\"token\":\"%s\"}", argv[2]);
  Client bidder = {join(0, text)};
  pthread_t threads[READERS];
  for (long i = 0; i < READERS; i++) pthread_create(threads + i, 0, reader, (void *)i);
  while (ready < watchers) usleep(1000);
  double admit = (now() - began) / 1e9;
  long after = resident_kb(argv[6]);
  sleep(SECONDS_TO_SETTLE);

  double cpu = cpu_seconds(argv[6]);
  messages = 0, start = now();
  for (int held = 0; bidder.version < bids; usleep(50)) {
    for (; sent < bids && due(sent) <= now() && held < BUFFER - 256; sent++) {
      sprintf(text, "{\"type\":\"bid\",\"sale\":\"s\",\"lot\":\"1\",\"key\":\"k%ld\",\"amount\":%ld}",
              sent, start / 1000 + sent);
      held += frame(out + held, text);
    }
    long took = held ? send(bidder.fd, out, held, MSG_DONTWAIT) : 0;
    if (took > 0) memmove(out, out + took, held -= took);
    drain(&bidder, &receipts, answered);
  }
  cpu = cpu_seconds(argv[6]) - cpu;
  double writes = messages / ((now() - start) / 1e9);
  for (int i = 0; i < watchers; i++)
    while (*(volatile long *)&clients[i].version < base + bids) usleep(1000);
  done = 1;
  for (int i = 0; i < READERS; i++) pthread_join(threads[i], 0);
  for (int i = 1; i < READERS; i++)
    for (int b = 0; b < BUCKETS; b++) screens->count[b] += screens[i].count[b];
  printf("screen_p99=%.0f receipt_p50=%.1f receipt_p99=%.1f receipt_max=%.1f writes_s=%.0f "
         "cpu_s=%.2f admit_s=%.1f rss_mb=%ld rss_kb_each=%.1f\n", quantile(screens, .99), quantile(&receipts, .5),
         quantile(&receipts, .99), quantile(&receipts, 1), writes, cpu, admit, after / 1024,
         (after - before) / (watchers + 1e-9));
}
