// A network that a small machine carries on its own cores, without its clients' work.
//
//   tunnel MICROS FAR_CORE
//
// It joins the tap devices `near` and `far`. A write to a tap runs the receiver's TCP, so only the near
// end stays on the caller's cores, where it spends at least MICROS on a packet. The far end has FAR_CORE.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 512, LARGEST = 1600, BATCH = 64, FAR_SPIN_NANOS = 20000000 };

// One end, with the ring of the frames that are on their way to its tap.
typedef struct End {
  struct End *other;
  int tap, bell;
  long nanos_a_packet, spin_nanos;
  _Alignas(64) atomic_uint put;
  _Alignas(64) atomic_uint taken, asleep;
  short sizes[SLOTS];
  char frames[SLOTS][LARGEST];
} End;

static End near, far;

static long nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void pay_for_packet(End *end, long began) {
  while (end->nanos_a_packet && nanos() - began < end->nanos_a_packet) {}
}

static int send_batch(End *end) {
  End *to = end->other;
  int count = 0;
  for (; count < BATCH && to->put - to->taken < SLOTS; count++) {
    long began = nanos(), size = read(end->tap, to->frames[to->put % SLOTS], LARGEST);
    if (size < 0) break;
    to->sizes[to->put % SLOTS] = size;
    to->put++;
    pay_for_packet(end, began);
  }
  if (count && atomic_exchange(&to->asleep, 0)) eventfd_write(to->bell, 1);
  return count;
}

static int deliver_batch(End *end) {
  int count = 0;
  for (; count < BATCH && end->taken != end->put; count++, end->taken++) {
    long began = nanos();
    unsigned slot = end->taken % SLOTS;
    if (write(end->tap, end->frames[slot], end->sizes[slot]) > 0) pay_for_packet(end, began);
  }
  return count;
}

static void await_frame(End *end) {
  end->asleep = 1;
  if (end->taken == end->put) poll((struct pollfd[]){{end->tap, POLLIN, 0}, {end->bell, POLLIN, 0}}, 2, -1);
  end->asleep = 0;
  eventfd_read(end->bell, &(eventfd_t){0});
}

static void *carry(void *argument) {
  End *end = argument;
  for (long busy_at = 0;;) {
    int sent = send_batch(end), delivered = deliver_batch(end);
    if (sent || delivered) busy_at = nanos();
    else if (nanos() - busy_at >= end->spin_nanos) await_frame(end);
  }
  return 0;
}

static void open_end(End *end, const char *name, End *other) {
  struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
  strcpy(request.ifr_name, name);
  end->other = other;
  end->tap = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  end->bell = eventfd(0, EFD_NONBLOCK);
  if (ioctl(end->tap, TUNSETIFF, &request) < 0) perror(name), exit(1);
}

int main(int argc, char **argv) {
  if (argc != 3) return fputs("see the top of tunnel.c\n", stderr), 2;
  open_end(&near, "near", &far);
  open_end(&far, "far", &near);
  near.nanos_a_packet = 1000 * atof(argv[1]);
  far.spin_nanos = FAR_SPIN_NANOS;
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(atoi(argv[2]), &core);
  pthread_t thread;
  pthread_create(&thread, 0, carry, &far);
  pthread_setaffinity_np(thread, sizeof core, &core);
  carry(&near);
}
