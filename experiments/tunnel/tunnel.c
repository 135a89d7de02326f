// Stands for a network that a small machine carries on its own cores.
//
//   tunnel A B MICROS
//
// It passes frames between two new tap devices, and spends at least so long on each.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

static long nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static struct pollfd tap(const char *name) {
  struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
  strncpy(request.ifr_name, name, IFNAMSIZ - 1);
  int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (fd < 0 || ioctl(fd, TUNSETIFF, &request) < 0) perror(name), exit(1);
  return (struct pollfd){fd, POLLIN, 0};
}

int main(int argc, char **argv) {
  if (argc != 4) return fputs("see the top of tunnel.c\n", stderr), 2;
  struct pollfd ends[] = {tap(argv[1]), tap(argv[2])};
  long each = 1000 * atol(argv[3]);
  static char frame[1 << 16];
  while (poll(ends, 2, -1) > 0) {
    for (int from = 0; from < 2; from++) {
      for (int i = 0; i < 64; i++) {
        long until = nanos() + each, size = read(ends[from].fd, frame, sizeof frame);
        if (size < 0 || write(ends[!from].fd, frame, size) < 0) break;
        while (nanos() < until) {}
      }
    }
  }
}
