// What a write to one of many sockets costs, and whether a change makes it cheaper. Laps of plain
// and changed sockets alternate in one process, so that the machine's moods fall on both.
//
//   cost CHANGE SENDER_CORE READER_CORE [SOCKETS]
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { PLAIN, CHANGED, SIDES };
enum { MOST_SOCKETS = 9000, LAPS = 15, BATCH = 32, FRAME = 230, SMALL_FRAME = 40 };

static const char *change;
static int count = MOST_SOCKETS, sockets[SIDES][MOST_SOCKETS];
static struct sockaddr_in addresses[SIDES];
static struct io_uring ring;
static char frame[FRAME];

static void require(int ok, const char *what) {
  if (!ok) perror(what), exit(1);
}

static int has(int side, const char *name) { return side == CHANGED && !strcmp(change, name); }

static double now_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static void pin(const char *core) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(atoi(core), &set);
  require(!sched_setaffinity(0, sizeof set, &set), "pin");
}

static int listen_for(int side) {
  int fd = socket(AF_INET, SOCK_STREAM, 0);
  if (has(side, "reno") || has(side, "cubic") || has(side, "bbr"))
    require(!setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, change, strlen(change)), change);
  struct sockaddr_in *at = addresses + side;
  *at = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  require(!bind(fd, (void *)at, sizeof *at) && !listen(fd, 4096), "listen");
  getsockname(fd, (void *)at, &(socklen_t){sizeof *at});
  return fd;
}

static void read_for_ever(void) {
  int poller = epoll_create1(0);
  for (int i = 0; i < SIDES * count; i++) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
    require(!connect(fd, (void *)(addresses + i / count), sizeof *addresses), "connect");
    epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}});
  }
  char bytes[4096];
  for (struct epoll_event events[256];;) {
    int ready = epoll_wait(poller, events, 256, 0);
    for (int i = 0; i < ready; i++) require(recv(events[i].data.fd, bytes, sizeof bytes, 0) > 0, "recv");
    if (ready < 32) usleep(150);
  }
}

static void admit(int side, int listener) {
  int *fds = sockets[side], poller = epoll_create1(0);
  for (int i = 0; i < count; i++) {
    require((fds[i] = accept(listener, 0, 0)) >= 0, "accept");
    setsockopt(fds[i], IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (has(side, "lowat")) setsockopt(fds[i], IPPROTO_TCP, TCP_NOTSENT_LOWAT, &(int){16384}, sizeof(int));
    if (has(side, "epoll")) epoll_ctl(poller, EPOLL_CTL_ADD, fds[i], &(struct epoll_event){EPOLLIN});
  }
  for (int i = count - 1; has(side, "shuffle") && i > 0; i--) {
    int other = rand() % (i + 1), fd = fds[i];
    fds[i] = fds[other], fds[other] = fd;
  }
  if (has(side, "ring"))
    require(!io_uring_queue_init(BATCH, &ring, 0) && !io_uring_register_files(&ring, fds, count), "ring");
}

static void send_by_ring(int i) {
  struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
  io_uring_prep_send(entry, i, frame, FRAME, MSG_DONTWAIT);
  entry->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
  if ((i + 1) % BATCH == 0 || i + 1 == count)
    require(io_uring_submit(&ring) > 0 && !io_uring_cq_ready(&ring), "submit");
}

static double lap(int side) {
  int size = has(side, "small") ? SMALL_FRAME : FRAME, ringed = has(side, "ring");
  double began = now_us();
  for (int i = 0; i < count; i++) {
    if (ringed) send_by_ring(i);
    else require(send(sockets[side][i], frame, size, MSG_DONTWAIT) == size, "send");
  }
  return (now_us() - began) / count;
}

static int compare(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }

int main(int argc, char **argv) {
  if (argc > 4) count = atoi(argv[4]);
  if (argc < 4 || count < 1 || count > MOST_SOCKETS)
    return fprintf(stderr, "usage: cost CHANGE SENDER_CORE READER_CORE [SOCKETS]\n"), 2;
  change = argv[1];
  int listeners[SIDES] = {listen_for(PLAIN), listen_for(CHANGED)};
  pid_t reader = fork();
  pin(argv[reader ? 2 : 3]);
  if (!reader) read_for_ever();
  for (int side = 0; side < SIDES; side++) admit(side, listeners[side]);

  double plain[LAPS], ratios[LAPS];
  for (int i = 0; i < LAPS; i++) plain[i] = lap(PLAIN), ratios[i] = lap(CHANGED) / plain[i];
  kill(reader, SIGKILL);
  qsort(plain, LAPS, sizeof *plain, compare);
  qsort(ratios, LAPS, sizeof *ratios, compare);
  printf("plain %.1f us a write; %s takes %.2f of that\n", plain[LAPS / 2], change, ratios[LAPS / 2]);
}
