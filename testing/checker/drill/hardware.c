/* Preloaded into a node, this stands in for its machine's disk and wall clock. See hardware.py.
   It notes how to undo each write to the data folder, until a sync that began after it returns. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/fs.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

/* In the order of Switch. */
struct switches { int64_t clock_s, sync_ms, frozen, full, lying; };

enum { OWN_POSITION = -1, TRUNCATION = -1, WALL_CLOCK_FROM_S = 1000000000 };
static struct switches off;
static volatile struct switches *now = &off;
static const char *data, *notes_folder;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void attach(void) {
  int fd = open(getenv("HARDWARE_SWITCHES"), O_RDONLY);
  now = mmap(NULL, sizeof off, PROT_READ, MAP_SHARED, fd, 0);
  if (now == MAP_FAILED) abort();
  close(fd);
  notes_folder = getenv("HARDWARE_NOTES");
  data = getenv("HARDWARE_DATA");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += now->clock_s;
  return result;
}

int gettimeofday(struct timeval *restrict time, void *restrict zone) {
  struct timespec exact;
  clock_gettime(CLOCK_REALTIME, &exact);
  TIMESPEC_TO_TIMEVAL(time, &exact);
  return 0;
}

/* The kernel's own clock has not moved, so a deadline on the wall clock is moved back. */
int pthread_cond_timedwait(pthread_cond_t *signal, pthread_mutex_t *held, const struct timespec *at) {
  static int (*real)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec deadline = *at;
  if (deadline.tv_sec > WALL_CLOCK_FROM_S) deadline.tv_sec -= now->clock_s;
  return real(signal, held, &deadline);
}

/* If the file is in the data folder, waits out a freeze, names its notes and returns 1. */
static int reach_disk(int fd, char *notes) {
  struct stat file;
  char link[64], path[PATH_MAX] = {0};
  long generation = 0;
  if (!data || fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, data, strlen(data))) return 0;
  while (now->frozen) usleep(1000);
  ioctl(fd, FS_IOC_GETVERSION, &generation);
  snprintf(notes, PATH_MAX, "%s/%lu-%u", notes_folder, file.st_ino, (unsigned)generation);
  return 1;
}

static void note(const char *notes, char kind, int64_t at, int64_t size, char *old, int64_t kept) {
  int64_t head[] = {kind, at, size, kept};
  struct iovec parts[] = {{head, sizeof head}, {old, kept}};
  int out = open(notes, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  if (out < 0) abort();
  syscall(SYS_writev, out, parts, 2);
  close(out);
}

/* Notes what a write will replace. Returns 0 if the disk has no room for it. */
static int prepare(int fd, const char *notes, int64_t at, int64_t length) {
  struct stat file;
  char link[64];
  fstat(fd, &file);
  if (at == OWN_POSITION) at = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
  int64_t left = file.st_size > at ? file.st_size - at : 0;
  if (now->full && length > left) return 0;
  int64_t kept = length == TRUNCATION || length > left ? left : length;
  char *old = malloc(kept + 1);
  if (kept) {
    sprintf(link, "/proc/self/fd/%d", fd);
    int in = open(link, O_RDONLY | O_CLOEXEC);
    if (pread(in, old, kept, at) != kept) abort();
    close(in);
  }
  note(notes, 'W', at, file.st_size, old, kept);
  free(old);
  return 1;
}

static long change(long call, int fd, long first, long second, int64_t at, int64_t length) {
  char notes[PATH_MAX];
  if (!reach_disk(fd, notes)) return syscall(call, fd, first, second, at);
  pthread_mutex_lock(&lock);
  long result = prepare(fd, notes, at, length) ? syscall(call, fd, first, second, at) : (errno = ENOSPC, -1);
  pthread_mutex_unlock(&lock);
  return result;
}

ssize_t write(int fd, const void *from, size_t n) { return change(SYS_write, fd, (long)from, n, OWN_POSITION, n); }
ssize_t pwrite(int fd, const void *from, size_t n, off_t at) { return change(SYS_pwrite64, fd, (long)from, n, at, n); }
ssize_t pwrite64(int fd, const void *from, size_t n, off64_t at) { return pwrite(fd, from, n, at); }
int ftruncate(int fd, off_t at) { return change(SYS_ftruncate, fd, at, 0, at, TRUNCATION); }
int ftruncate64(int fd, off64_t at) { return ftruncate(fd, at); }

ssize_t writev(int fd, const struct iovec *parts, int count) {
  int64_t length = 0;
  for (int part = 0; part < count; part++) length += parts[part].iov_len;
  return change(SYS_writev, fd, (long)parts, count, OWN_POSITION, length);
}

static int sync_file(long call, int fd) {
  char notes[PATH_MAX];
  struct stat before, after;
  if (!reach_disk(fd, notes)) return syscall(call, fd);
  pthread_mutex_lock(&lock);
  int has_writes = !stat(notes, &before);
  pthread_mutex_unlock(&lock);
  if (now->sync_ms) usleep(now->sync_ms * 1000);
  if (syscall(call, fd)) return -1;
  pthread_mutex_lock(&lock);
  if (has_writes && !now->lying && !stat(notes, &after) && after.st_ino == before.st_ino) {
    if (after.st_size == before.st_size) unlink(notes);
    else note(notes, 'S', before.st_size, 0, NULL, 0);
  }
  pthread_mutex_unlock(&lock);
  return 0;
}

int fsync(int fd) { return sync_file(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_file(SYS_fdatasync, fd); }
