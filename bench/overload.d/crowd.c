// A crowd of bidders at one gateway on loopback, for bench/overload.
//
//   [WINNING_ONE_IN=N] [UNDECLARED=1] crowd stream|http PORT SALE SECONDS:RATE... < tokens
//
// There is one bidder for each token. They make bids on lot 1 at the given rates, whatever the
// answers. Each retries one failed bid at a time, a second after the failure, and gives a bid up after
// 10 s. Over HTTP they share a pool of connections, as behind a balancer, and a bid that finds none
// free has failed. Streams say that they keep to one house, as pages do, unless UNDECLARED is set.
// The last output is one line of JSON for each second.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { POOL = 16000, MAX_BIDDERS = 16000, MAX_SECONDS = 600, PATIENCE_S = 10, VISITS_A_SECOND = 20 };
enum { OVERLOADED, NO_QUORUM, UNKNOWN, OTHER, NO_CONNECTION, KINDS };
static const char *CODES[KINDS] = {"overloaded", "no_quorum", "outcome_unknown", "other", "no_connection"};

// Bids are numbered from 1, and are dealt to the bidders in turn.
typedef struct { float made, sent, took; int next; } Bid;
typedef struct { int head, tail; } Queue;
typedef struct { int fd, bid, got, unsent; char in[16384], out[8192]; } Connection;
typedef struct { char *token; Queue fresh, failed; int retrying; double retry_at; } Bidder;

static Bid *bids;
static Bidder bidders[MAX_BIDDERS];
static Connection *connections, *idle[POOL];
static int bidder_count, idle_count, made, poller, errors[MAX_SECONDS][KINDS], decided[MAX_SECONDS];
static int timely[MAX_SECONDS];  // Of those decided in each second, the ones made within 3 s.
static float slowest_error[MAX_SECONDS];
static bool http;
static const char *sale;
static double origin;

static void fail(const char *why) {
  fprintf(stderr, "crowd: %s\n", why);
  exit(1);
}

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9 - origin;
}

static void push(Queue *queue, int bid) {
  bids[bid].next = 0;
  *(queue->head ? &bids[queue->tail].next : &queue->head) = bid;
  queue->tail = bid;
}

static int pop(Queue *queue) {
  int bid = queue->head;
  queue->head = bids[bid].next;
  return bid;
}

static void add_frame(Connection *to, int opcode, const char *payload, int length) {
  static const char mask[4] = {0x1d, 0x72, 0x4b, 0x36};
  char *out = to->out + to->unsent;
  *out++ = 128 | opcode;
  *out++ = 128 | (length < 126 ? length : 126);
  if (length >= 126) *out++ = length >> 8, *out++ = length;
  out = mempcpy(out, mask, 4);
  for (int i = 0; i < length; i++) *out++ = payload[i] ^ mask[i & 3];
  to->unsent = out - to->out;
}

static void flush(Connection *to) {
  int sent = to->unsent ? send(to->fd, to->out, to->unsent, MSG_NOSIGNAL) : 0;
  if (sent > 0) memmove(to->out, to->out + sent, to->unsent -= sent);
}

static void dial(Connection *to, int port, const char *token) {
  struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
  struct linger reset = {1, 0};  // So that the next crowd finds the ports free.
  int on = 1;
  to->fd = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(to->fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(to->fd, SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  if (connect(to->fd, (void *)&address, sizeof address)) fail(strerror(errno));
  to->unsent = sprintf(to->out, http ? "GET /healthz HTTP/1.1\r\nHost: gavel\r\nAuthorization: Bearer %s\r\n\r\n"
      : "GET /v1/stream%s HTTP/1.1\r\nHost: gavel\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
      http ? token : getenv("UNDECLARED") ? "" : "?one_house");
  flush(to);
  if (read(to->fd, to->in, sizeof to->in) < 12 || memcmp(to->in + 9, http ? "200" : "101", 3))
    fail("the gateway refused a connection");
  if (http) idle[idle_count++] = to;
  else add_frame(to, 1, to->in, sprintf(to->in, "{\"type\":\"auth\",\"token\":\"%s\"}", token));
  flush(to);
  fcntl(to->fd, F_SETFL, O_NONBLOCK);
  epoll_ctl(poller, EPOLL_CTL_ADD, to->fd, &(struct epoll_event){EPOLLIN, {.ptr = to}});
}

// `error` is negative for a receipt or a refusal by the rules.
static void answered(int bid, int error, double time) {
  Bidder *by = &bidders[bid % bidder_count];
  int second = time;
  if (error < 0) {
    bids[bid].took = time - bids[bid].made + 1e-4;
    decided[second]++;
    timely[second] += bids[bid].took <= 3;
  } else {
    errors[second][error]++;
    if (time - bids[bid].sent > slowest_error[second]) slowest_error[second] = time - bids[bid].sent;
    if (by->retrying == bid || !by->failed.head) by->retry_at = time + 1 + drand48() / 4;
    push(&by->failed, bid);
  }
  if (by->retrying == bid) by->retrying = 0;
}

static int winning_one_in;

static void send_bid(int bid, double time) {
  bids[bid].sent = time;
  char text[256];
  int amount = bid % winning_one_in ? 1 : bid;
  if (!http) {
    int length = sprintf(text, "{\"type\":\"bid\",\"sale\":\"%s\",\"lot\":\"1\",\"key\":\"%d\",\"amount\":%d}", sale, bid, amount);
    add_frame(&connections[bid % bidder_count], 1, text, length);
  } else if (idle_count) {
    Connection *to = idle[--idle_count];
    int length = sprintf(text, "{\"amount\":%d}", amount);
    to->bid = bid;
    to->unsent = sprintf(to->out,
        "POST /v1/sales/%s/lots/1/bids HTTP/1.1\r\nHost: gavel\r\nAuthorization: Bearer %s\r\n"
        "Idempotency-Key: %d\r\nContent-Length: %d\r\n\r\n%s", sale, bidders[bid % bidder_count].token, bid, length, text);
    flush(to);
  } else {
    answered(bid, NO_CONNECTION, time);
  }
}

// Sends whatever one bidder has to send.
static void visit(int index, double time) {
  Bidder *by = &bidders[index];
  while (http || connections[index].unsent < 7000) {
    bool retry = by->failed.head && !by->retrying && by->retry_at <= time;
    if (!retry && !by->fresh.head) break;
    int bid = pop(retry ? &by->failed : &by->fresh);
    if (time - bids[bid].made > PATIENCE_S) continue;
    if (retry) by->retrying = bid;
    send_bid(bid, time);
  }
  if (!http) flush(&connections[index]);
}

static int error_in(const char *text, int length) {
  const char *code = memmem(text, length, "\"code\":\"", 8);
  for (int kind = 0; code && kind < OTHER; kind++)
    if (!memcmp(code + 8, CODES[kind], strlen(CODES[kind]))) return kind;
  return OTHER;
}

// Each of these takes one message, and returns its length, or 0 if it is not whole yet.

static int take_response(Connection *from, const char *text, int got, double time) {
  const char *body = memmem(text, got, "\r\n\r\n", 4), *size = memmem(text, got, "content-length:", 15);
  if (!body || !size || body + 4 + atoi(size + 15) > text + got) return 0;
  int status = atoi(text + 9);
  idle[idle_count++] = from;
  answered(from->bid, status == 201 || status == 409 ? -1 : error_in(text, got), time);
  return got;
}

static int take_frame(Connection *from, const char *frame, int got, double time) {
  const unsigned char *head = (const void *)frame;
  int start = got >= 2 && head[1] < 126 ? 2 : 4;
  if (got < start) return 0;
  int length = start == 2 ? head[1] : head[2] << 8 | head[3];
  if (got < start + length) return 0;
  const char *text = frame + start, *key = memmem(text, length, "\"key\":\"", 7);
  if ((head[0] & 15) == 9 && from->unsent < 7900) {
    add_frame(from, 10, text, length);
  } else if (key) {
    bool done = memmem(text, 24, "receipt", 7) || memmem(text, 64, "\"status\":409", 12);
    answered(atoi(key + 7), done ? -1 : error_in(text, length), time);
  }
  return start + length;
}

static void receive(Connection *from, double time) {
  int more = read(from->fd, from->in + from->got, sizeof from->in - from->got), used = 0, length;
  if (more <= 0) fail("the gateway closed a connection");
  from->got += more;
  while ((length = (http ? take_response : take_frame)(from, from->in + used, from->got - used, time))) used += length;
  memmove(from->in, from->in + used, from->got -= used);
}

static void play(double start, double end, double rate) {
  static int turn;
  struct epoll_event ready[256];
  double next = start, visits = 0, before = now();
  for (double time = before; time < end; before = time, time = now()) {
    for (; next <= time; next += 1 / rate) {
      bids[++made].made = next;
      push(&bidders[made % bidder_count].fresh, made);
    }
    visits += (time - before) * VISITS_A_SECOND * bidder_count;
    if (visits > 256) visits = 256;
    for (; visits >= 1; visits--) visit(turn = (turn + 1) % bidder_count, time);
    int count = epoll_wait(poller, ready, 256, 1);
    double heard = now();
    for (int i = 0; i < count; i++) receive(ready[i].data.ptr, heard);
  }
}

static void report(int seconds) {
  for (int second = 0, bid = 1; second < seconds; second++) {
    int offered = 0, in_time = 0, prompt = 0;
    for (; bid <= made && bids[bid].made < second + 1; bid++, offered++) {
      in_time += bids[bid].took && bids[bid].took <= 3;
      prompt += bids[bid].took && bids[bid].took <= 0.5;
    }
    printf("{\"offered\":%d,\"in_time\":%d,\"prompt\":%d,\"decided\":%d", offered, in_time, prompt, decided[second]);
    printf(",\"timely\":%d", timely[second]);
    for (int kind = 0; kind < KINDS; kind++) printf(",\"%s\":%d", CODES[kind], errors[second][kind]);
    printf(",\"slowest_error\":%.2f}\n", slowest_error[second]);
  }
}

int main(int argc, char **argv) {
  if (argc < 5) fail("usage: crowd stream|http PORT SALE SECONDS:RATE... < tokens");
  http = !strcmp(argv[1], "http");
  sale = argv[3];
  winning_one_in = atoi(getenv("WINNING_ONE_IN") ?: "19");  // As in a storm.
  while (bidder_count < MAX_BIDDERS && scanf("%ms", &bidders[bidder_count].token) == 1) bidder_count++;
  double most = 0, elapsed = 0;
  for (int i = 4; i < argc; i++) most += atof(argv[i]) * atof(strchr(argv[i], ':') + 1) + 2;
  bids = calloc(most + 1, sizeof *bids);
  int count = http ? POOL : bidder_count;
  connections = calloc(count, sizeof *connections);
  poller = epoll_create1(0);
  for (int i = 0; i < count; i++) dial(&connections[i], atoi(argv[2]), bidders[i % bidder_count].token);
  usleep(300000);
  origin = now();
  puts("begun");
  fflush(stdout);
  for (int i = 4; i < argc; elapsed += atof(argv[i++]))
    play(elapsed, elapsed + atof(argv[i]), atof(strchr(argv[i], ':') + 1));
  report(elapsed);
}
