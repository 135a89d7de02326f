// The least that could serve crowd.c: a loop of write() calls, with frames of the gateway's size.
//
//   floor PORT WATCHERS ADDRESS [PAYLOAD_BYTES [CONGESTION_CONTROL]]
//
// The first to connect is the bidder, whose first message may be "bytes PAYLOAD_BYTES". When it
// leaves, this exits.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { SLICE = 64, JOINING = 64 };
static int payload = 200;

static int admit(int listener) {
  char bytes[1024];
  int fd = accept(listener, 0, 0), on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (read(fd, bytes, sizeof bytes) < 0 || write(fd, "101\r\n\r\n", 7) < 0) exit(1);
  return fd;
}

static void encode(char *frame, const char *type, long version) {
  memset(frame, ' ', payload + 4);
  memcpy(frame, (char[]){0x81, 126, payload >> 8, payload}, 4);
  sprintf(frame + 4, "{\"type\":\"%s\",\"version\":%ld}", type, version);
}

int main(int argc, char **argv) {
  int watchers = atoi(argv[2]), listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (argc > 4) payload = atoi(argv[4]);
  if (argc > 5 && setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, argv[5], strlen(argv[5]))) return 1;
  struct sockaddr_in at = {AF_INET, htons(atoi(argv[1])), {inet_addr(argv[3])}};
  if (bind(listener, (void *)&at, sizeof at) || listen(listener, 128)) return 1;
  puts("ready -");
  fflush(stdout);
  int bidder = admit(listener), *sockets = calloc(watchers, sizeof(int));
  long version = 1, *shown = calloc(watchers, sizeof(long));
  char input[1 << 16] = "";
  if (read(bidder, input, sizeof input - 1) < 0) return 1;
  sscanf(input, "bytes %d", &payload);
  if (payload < 64 || payload > 2000) return 1;
  char lot[payload + 4], receipt[payload + 4];
  encode(lot, "lot", version);
  // A subscription is read some admissions later, so that none waits for a round trip.
  for (int i = 0, late = -JOINING; late < watchers; i++, late++) {
    if (i < watchers) sockets[i] = admit(listener), shown[i] = 1;
    if (late < 0) continue;
    if (read(sockets[late], input, sizeof input) < 0 || write(sockets[late], lot, sizeof lot) < 0) return 1;
  }
  for (long turn = 0, idle_from = 0;; turn++) {
    if (turn % SLICE == 0) {
      long got = recv(bidder, input, sizeof input, turn < idle_from ? MSG_DONTWAIT : 0);
      if (got == 0 || (got < 0 && errno != EAGAIN)) return 0;
      for (long i = 0; i < got; i++) {
        if (input[i] != '}') continue;
        encode(lot, "lot", ++version);
        encode(receipt, "receipt", version);
        if (write(bidder, receipt, sizeof receipt) < 0) return 0;
        idle_from = turn + watchers;
      }
    }
    int next = turn % watchers;
    if (shown[next] < version && write(sockets[next], lot, sizeof lot) < 0) return 0;
    shown[next] = version;
  }
}
