// Answers a WebSocket ping as a browser does. The gateway paces its sweep by the pongs.
#include <string.h>
#include <unistd.h>

// Takes a whole frame from the server. Returns false if a pong could not be sent.
static int answer_if_ping(int fd, const unsigned char *frame) {
  int size = frame[1];
  if (frame[0] != 0x89 || size > 125) return 1;
  unsigned char pong[6 + 125] = {0x8A, 0x80 | size};  // The mask is zero.
  memcpy(pong + 6, frame + 2, size);
  return write(fd, pong, 6 + size) == 6 + size;
}
