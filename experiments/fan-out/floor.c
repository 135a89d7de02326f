// The least that could serve crowd.c: a loop of write() calls, with frames of the gateway's size.
//
//   floor PORT WATCHERS [PAYLOAD_BYTES [CONGESTION_CONTROL]]
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { SLICE = 64 };
static int payload = 200;

static int admit(int listener) {
  char bytes[1024];
  int fd = accept(listener, 0, 0), on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (read(fd, bytes, sizeof bytes) < 0 || write(fd, "101\r\n\r\n", 7) < 0 || read(fd, bytes, sizeof bytes) < 0)
    exit(1);
  return fd;
}

static void encode(char *frame, const char *type, long version) {
  memset(frame, ' ', payload + 4);
  memcpy(frame, (char[]){0x81, 126, 0, payload}, 4);
  sprintf(frame + 4, "{\"type\":\"%s\",\"version\":%ld}", type, version);
}

int main(int argc, char **argv) {
  int watchers = atoi(argv[2]), listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (argc > 3) payload = atoi(argv[3]);
  if (argc > 4 && setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, argv[4], strlen(argv[4]))) return 1;
  struct sockaddr_in at = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  if (bind(listener, (void *)&at, sizeof at) || listen(listener, 128)) return 1;
  puts("ready -");
  fflush(stdout);
  int bidder = admit(listener), *sockets = calloc(watchers, sizeof(int));
  long version = 1, *shown = calloc(watchers, sizeof(long));
  char lot[payload + 4], receipt[payload + 4], input[1 << 16];
  encode(lot, "lot", version);
  for (int i = 0; i < watchers; i++) {
    sockets[i] = admit(listener), shown[i] = 1;
    if (write(sockets[i], lot, sizeof lot) < 0) return 1;
  }
  for (long turn = 0;; turn++) {
    long got = turn % SLICE ? 0 : recv(bidder, input, sizeof input, MSG_DONTWAIT);
    for (long i = 0; i < got; i++) {
      if (input[i] != '}') continue;
      encode(lot, "lot", ++version);
      encode(receipt, "receipt", version);
      if (write(bidder, receipt, sizeof receipt) < 0) return 0;
    }
    int next = turn % watchers;
    if (shown[next] < version && write(sockets[next], lot, sizeof lot) < 0) return 0;
    shown[next] = version;
  }
}
