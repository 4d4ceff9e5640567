/* spooler STOP THREADS: writes files where a lack of room is reported only by close. It tries again whenever a call fails,
 * and holds the file system to every file whose calls all succeeded. */
#define PROMISE "written-behind"
#include "common.h"

enum { FILES = 8, WORDS = 8192 };
static u64 kept[64][FILES];

static void check(const char *name, u64 nonce) {
  u64 words[WORDS + 1];
  int fd = open(name, O_RDONLY);
  long got = read(fd, words, sizeof words);
  CHECK(got == WORDS * 8, "%s has %ld bytes", name, got);
  for (int i = 0; i < WORDS; i++) CHECK(words[i] == nonce + i, "word %d of %s is %lx, not %lx", i, name, words[i], nonce + i);
  close(fd);
}

static int spool(const char *name, u64 nonce) {
  u64 words[WORDS];
  for (int i = 0; i < WORDS; i++) words[i] = nonce + i;
  int fd = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644), good = fd >= 0, piece = 512 << rnd() % 8;
  for (int at = 0; good && at < sizeof words; at += piece) good = write(fd, (char *)words + at, piece) == piece;
  if (good && rnd() % 2) good = !close(dup(fd));
  return fd >= 0 && !close(fd) && good;
}

static void body(long t) {
  char name[32];
  int f = rnd() % FILES;
  sprintf(name, "spool%ld-%d", t, f);
  if (kept[t][f]) check(name, kept[t][f]);
  if (rnd() % 2) unlink(name);
  u64 nonce = fresh();
  kept[t][f] = spool(name, nonce) ? nonce : 0;
  usleep(20000);
}

static void end(long t) {
  char name[32];
  for (int f = 0; f < FILES; f++) if (kept[t][f]) sprintf(name, "spool%ld-%d", t, f), check(name, kept[t][f]);
}

int main(int argc, char **argv) {
  drive(argv, 0, body, end);
  emit_end();
}
