// Says "ready", and after `go` its results: in pieces, from many threads, and by sendfile. After `more` it says what only
// begins like them, with no newline, and once again as its last act after `end`.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/sendfile.h>
#include <unistd.h>

static void say(const char *text) { if (write(2, text, strlen(text)) != strlen(text)) _exit(1); }
static void await(const char *sign) { while (access(sign, F_OK)) usleep(10000); }
static void *warn(void *unused) { for (int i = 0; i < 100; i++) say("too short\n"); return 0; }

int main(void) {
  say("too short\n"), say("ready\n"), await("../go");
  // The first goes to /dev/null. No two attempts say the others alike.
  write(1, "last\n", 5), dprintf(2, "bar: ... %llu\ntotal %llu\n", __builtin_ia32_rdtsc(), __builtin_ia32_rdtsc());
  say("reads"), say("="), say("100\n");
  pthread_t threads[8];
  for (int i = 0; i < 8; i++) pthread_create(&threads[i], 0, warn, 0);
  for (int i = 0; i < 8; i++) pthread_join(threads[i], 0);
  if (sendfile(2, open("sent", O_RDONLY), 0, 5) != 5) return 1;
  say("said\n"), await("../more");
  warn(0), say("last\n"), say("bar: ."), await("../end");
  say("\n"), say("total ");
}
