// Throttles a machine as its host does. Run one on each of its cores, at a real-time priority.
//
//   quota CORES PID TID
//
// Once a process and a thread have together used their share of a period, it spins for the rest.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static const double PERIOD = 0.05;
enum { POLL_US = 2000 };

static double seconds(clockid_t clock) {
  struct timespec time;
  if (clock_gettime(clock, &time)) exit(0);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static double thread_seconds(int schedstat) {
  char text[80] = {0};
  if (pread(schedstat, text, sizeof text - 1, 0) <= 0) exit(0);
  return atof(text) / 1e9;
}

int main(int argc, char **argv) {
  if (argc != 4) return fputs("see the top of quota.c\n", stderr), 2;
  char path[80];
  snprintf(path, sizeof path, "/proc/%s/task/%s/schedstat", argv[3], argv[3]);
  int thread = open(path, O_RDONLY);
  clockid_t process;
  if (thread < 0 || clock_getcpuclockid(atoi(argv[2]), &process))
    return fputs("quota: no such process or thread\n", stderr), 1;
  double share = atof(argv[1]) * PERIOD, period_end = 0;
  for (double allowed = seconds(process) + thread_seconds(thread);; usleep(POLL_US)) {
    double now = seconds(CLOCK_MONOTONIC), used = seconds(process) + thread_seconds(thread);
    if (now >= period_end) {
      // What overran one period is taken from the next.
      allowed = (allowed < used ? allowed : used) + share;
      period_end = ((long)(now / PERIOD) + 1) * PERIOD;
    }
    while (used >= allowed && seconds(CLOCK_MONOTONIC) < period_end) {}
  }
}
