// The floor for bid-to-screen between machines: bare write loops and bare readers over TCP.
//
//   floor write PORT SOCKETS THREADS BYTES READERS address|accepted
//   floor read PORT SOCKETS THREADS BYTES HOST...
//
// Each reader has SOCKETS to each writer, which sweeps all of its own in the order that is named.
// Once connected, a reader prints a line. For each number on its input it asks for a storm of 3 s,
// and prints a line of JSON with an item for each writer. A writer begins when all its readers have asked.
// One write in 64 is echoed, and the sweep waits while echoes that it awaits from two readers are older than
// that number, in ms. One late reader says nothing of the writer's own queue. With 0 it never waits.
// A reader that is 100 ms behind is passed over until it catches up, so that it has no growing backlog.
// The lot changes all the time, so a change made between two writes to a socket arrives with the second.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { MOST = 19000, PEERS = 256, THREADS = 16, LARGEST = 1024, PROBES = 4096, WRITES_AN_ECHO = 64 };
enum { STORM_US = 3000000, CHANGE_US = 4000, LONGEST_HOLD_US = 50000, BEHIND_US = 100000, LONGEST_MS = 8000 };
// A connection's first number says what it is for.
enum { CONTROL, WATCHER };

typedef struct { int64_t made, began; int32_t last, echo; } Head;
typedef struct { int control; struct sockaddr_in address; int64_t offset, waits[THREADS][LONGEST_MS]; } Writer;
typedef struct { int fd, have, reader; uint64_t address; Writer *writer; int64_t held; char buffer[LARGEST]; } Socket;
typedef struct { int64_t asked, answered, since; } Debt;
typedef struct { int poll; unsigned oldest, next; int64_t sent[PROBES]; int reader[PROBES]; Debt debts[PEERS]; } Echoes;

static Socket sockets[MOST];
static Writer *writers;
static int count, threads, bytes, peers;
// Where a writer's laps begin. If all began with one reader, they would flood each in turn.
static int first;
static int64_t window_ms, began, writes[THREADS];

static int64_t now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000LL + time.tv_nsec / 1000;
}

static int must(int result, const char *what) {
  if (result < 0) perror(what), exit(1);
  return result;
}

static int without_delay(int fd) {
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  // A reset on closing frees the port at once for the next run.
  setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
  return fd;
}

static void say(int fd, int64_t number) { must(write(fd, &number, sizeof number), "write"); }

static int64_t hear(int fd) {
  int64_t number;
  if (recv(fd, &number, sizeof number, MSG_WAITALL) != sizeof number) exit(0);
  return number;
}

static int poll_share(long thread) {
  int poll = epoll_create1(0);
  for (int i = thread; i < count; i += threads) {
    Socket *socket = &sockets[(first + i) % count];
    epoll_ctl(poll, EPOLL_CTL_ADD, socket->fd, &(struct epoll_event){EPOLLIN, {.ptr = socket}});
  }
  return poll;
}

static void on_each_thread(void *(*work)(void *)) {
  pthread_t ids[THREADS];
  for (long t = 0; t < threads; t++) pthread_create(&ids[t], 0, work, (void *)t);
  for (int t = 0; t < threads; t++) pthread_join(ids[t], 0);
}

static int is_queueing(Echoes *echoes) {
  int64_t overdue = now() - window_ms * 1000;
  for (unsigned i = echoes->oldest; i < echoes->next && echoes->sent[i % PROBES] <= overdue; i++)
    if (peers == 1 || echoes->reader[i % PROBES] != echoes->reader[echoes->oldest % PROBES]) return 1;
  return 0;
}

static void await_room(Echoes *echoes) {
  struct epoll_event ready[64];
  for (int64_t since = now(), wait = 0; now() - since < LONGEST_HOLD_US; wait = 1) {
    for (int i = epoll_wait(echoes->poll, ready, 64, wait); i-- > 0;) {
      Socket *socket = ready[i].data.ptr;
      Debt *debt = &echoes->debts[socket->reader];
      int64_t made = hear(socket->fd);
      if (made > debt->answered) debt->answered = debt->since = made;
      while (echoes->oldest < echoes->next && echoes->sent[echoes->oldest % PROBES] <= made) echoes->oldest++;
    }
    if (!is_queueing(echoes)) return;
  }
}

static void *sweep(void *argument) {
  long t = (long)argument;
  char frame[LARGEST] = {0};
  Echoes echoes = {.poll = poll_share(t)};
  int64_t visits = writes[t] = 0;
  for (int last = 0; !last;) {
    last = now() >= began + STORM_US;
    for (int i = t; i < count; i += threads) {
      Socket *socket = &sockets[(first + i) % count];
      Debt *debt = &echoes.debts[socket->reader];
      int echo = window_ms && visits++ % WRITES_AN_ECHO == 0;
      if (echo) await_room(&echoes);
      Head head = {now(), began, last, echo};
      int owes = debt->answered < debt->asked;
      if (!last && owes && head.made - debt->since > BEHIND_US) continue;
      if (echo) {
        debt->asked = head.made;
        if (!owes) debt->since = head.made;
        echoes.reader[echoes.next % PROBES] = socket->reader;
        echoes.sent[echoes.next++ % PROBES] = head.made;
      }
      writes[t]++;
      memcpy(frame, &head, sizeof head);
      must(write(socket->fd, frame, bytes), "write");
    }
  }
  close(echoes.poll);
  return 0;
}

static void note(long t, Socket *socket, Head *head, int64_t at) {
  int64_t from = socket->held > head->began ? socket->held : head->began;
  for (int64_t change = from; change < head->made && change < head->began + STORM_US; change += CHANGE_US) {
    int64_t ms = (at - change) / 1000;
    socket->writer->waits[t][ms < 0 ? 0 : ms < LONGEST_MS ? ms : LONGEST_MS - 1]++;
  }
  socket->held = head->made;
}

static void *watch(void *argument) {
  long t = (long)argument;
  int poll = poll_share(t);
  struct epoll_event ready[256];
  for (int open = (count - t + threads - 1) / threads; open;) {
    int events = epoll_wait(poll, ready, 256, -1);
    for (int i = 0; i < events; i++) {
      Socket *socket = ready[i].data.ptr;
      int got = read(socket->fd, socket->buffer + socket->have, LARGEST - socket->have);
      if (got <= 0) exit(1);
      for (socket->have += got; socket->have >= bytes;) {
        Head head;
        memcpy(&head, socket->buffer, sizeof head);
        note(t, socket, &head, now() + socket->writer->offset);
        if (head.echo) say(socket->fd, head.made);
        open -= head.last;
        memmove(socket->buffer, socket->buffer + bytes, socket->have -= bytes);
      }
    }
    if (events < 64) usleep(300);
  }
  close(poll);
  return 0;
}

static int by_address(const void *a, const void *b) {
  uint64_t first = ((Socket *)a)->address, second = ((Socket *)b)->address;
  return (first > second) - (first < second);
}

static int number_of(uint32_t host) {
  static uint32_t hosts[PEERS];
  int i = 0;
  while (i < PEERS - 1 && hosts[i] && hosts[i] != host) i++;
  hosts[i] = host;
  return i;
}

static void accept_all(int port, struct pollfd *controls) {
  int door = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(door, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  struct sockaddr_in address = {AF_INET, htons(port), {0}, {0}};
  must(bind(door, (void *)&address, sizeof address), "bind");
  listen(door, 4096);
  for (int readers = 0, watchers = 0; readers + watchers < peers + count;) {
    int fd = without_delay(must(accept(door, (void *)&address, &(socklen_t){sizeof address}), "accept"));
    uint64_t from = (uint64_t)ntohl(address.sin_addr.s_addr) << 16 | ntohs(address.sin_port);
    if (hear(fd) == CONTROL) controls[readers++] = (struct pollfd){fd, POLLIN, 0};
    else sockets[watchers++] = (Socket){.fd = fd, .reader = number_of(from >> 16), .address = from};
  }
}

// On a control socket, a negative number asks for the time and any other for a storm.
static void await_readers(struct pollfd *controls) {
  for (int asked = 0; asked < peers;) {
    must(poll(controls, peers, -1), "poll");
    for (int i = 0; i < peers; i++) {
      if (!controls[i].revents) continue;
      int64_t number = hear(controls[i].fd);
      if (number < 0) say(controls[i].fd, now());
      else window_ms = number, asked++;
    }
  }
}

static void writer(int port, int sorted) {
  struct pollfd controls[PEERS];
  accept_all(port, controls);
  if (sorted) qsort(sockets, count, sizeof(Socket), by_address);
  for (;;) {
    await_readers(controls);
    first = arc4random_uniform(count);
    began = now();
    on_each_thread(sweep);
    int64_t total = 0, took = now() - began;
    for (int t = 0; t < threads; t++) total += writes[t];
    for (int i = 0; i < peers; i++) say(controls[i].fd, total * 1000000 / took);
  }
}

static int dial(Writer *writer, int purpose) {
  for (int tries = 0;; tries++, usleep(100000)) {
    int fd = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
    if (!connect(fd, (void *)&writer->address, sizeof writer->address)) {
      say(without_delay(fd), purpose);
      return fd;
    }
    must(tries < 100 ? close(fd) : -1, "connect");
  }
}

static void *dial_share(void *argument) {
  for (int i = (long)argument; i < count; i += threads) {
    sockets[i].writer = &writers[i % peers];
    sockets[i].fd = dial(sockets[i].writer, WATCHER);
  }
  return 0;
}

static void measure_clocks(void) {
  for (Writer *writer = writers; writer < writers + peers; writer++) {
    for (int64_t i = 0, best = INT64_MAX; i < 50; i++) {
      int64_t sent = now();
      say(writer->control, -1);
      int64_t theirs = hear(writer->control), trip = now() - sent;
      if (trip < best) best = trip, writer->offset = theirs - sent - trip / 2;
    }
  }
}

static void report(Writer *writer) {
  printf("{\"writes_per_s\": %ld, \"waits\": [[0, 0]", hear(writer->control));
  for (int ms = 0; ms < LONGEST_MS; ms++) {
    int64_t changes = 0;
    for (int t = 0; t < threads; t++) changes += writer->waits[t][ms], writer->waits[t][ms] = 0;
    if (changes) printf(", [%d, %ld]", ms + 1, changes);
  }
  printf("]}");
}

static void reader(int port, char **hosts) {
  writers = calloc(peers, sizeof(Writer));
  for (int i = 0; i < peers; i++) {
    struct hostent *host = gethostbyname(hosts[i]);
    if (!host) herror(hosts[i]), exit(1);
    writers[i].address = (struct sockaddr_in){AF_INET, htons(port), *(struct in_addr *)host->h_addr, {0}};
    writers[i].control = dial(&writers[i], CONTROL);
  }
  on_each_thread(dial_share);
  measure_clocks();
  puts("connected");
  for (int window; scanf("%d", &window) == 1;) {
    for (int i = 0; i < peers; i++) say(writers[i].control, window);
    on_each_thread(watch);
    for (int i = 0; i < peers; i++) printf(i ? ", " : "["), report(&writers[i]);
    measure_clocks();
    puts("]");
  }
}

int main(int argc, char **argv) {
  int writing = argc == 8 && !strcmp(argv[1], "write");
  if (!writing && (argc < 7 || strcmp(argv[1], "read"))) return fputs("see the top of floor.c\n", stderr), 2;
  peers = writing ? atoi(argv[6]) : argc - 6;
  count = peers * atoi(argv[3]), threads = atoi(argv[4]), bytes = atoi(argv[5]);
  if (count > MOST || peers > PEERS || threads > THREADS || bytes > LARGEST || bytes < (int)sizeof(Head))
    return fputs("too many sockets, machines or threads, or a size out of range\n", stderr), 2;
  setlinebuf(stdout);
  if (writing) writer(atoi(argv[2]), !strcmp(argv[7], "address"));
  else reader(atoi(argv[2]), argv + 6);
}
