// Times the calls on files that real programs make most, in the working
// directory. With an argument it does so on a second thread, which `--placement
// spread` puts on another node.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define FILE_BYTES (128L << 20)
#define SECONDS_EACH 0.5

static char buffer[32 << 20];
static int fd;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void check(int succeeded) {
  if (!succeeded)
    perror("filecalls"), exit(1);
}

static char *name(long number) {
  static char text[40];
  sprintf(text, "filecalls.%ld", number);
  return text;
}

static void tell(long) { check(lseek(fd, 0, SEEK_CUR) >= 0); }
static void look(long) { check(fstat(fd, &(struct stat){0}) == 0); }
static void open_missing(long i) { check(open(name(i + 1), O_RDONLY) < 0); }
static void open_close(long) { check(close(open(name(0), O_RDONLY)) == 0); }
static void create_remove(long i) {
  check(close(creat(name(i + 1), 0600)) == 0 && unlink(name(i + 1)) == 0);
}
static void read_status(long) {
  int status = open("/proc/self/status", O_RDONLY);
  check(read(status, buffer, 1024) > 0 && close(status) == 0);
}

static void time_call(const char *what, void (*call)(long)) {
  double start = now();
  long count = 0;
  while (count % 16 != 0 || now() < start + SECONDS_EACH)
    call(count++);
  printf("%s %.1f us; ", what, (now() - start) * 1e6 / count);
}

// Up to the whole file, or for as long as the time allows.
static void time_transfer(int writes, long size) {
  double start = now();
  long done = 0;
  check((fd = open(name(writes ? -1 : 0),
                   writes ? O_WRONLY | O_CREAT : O_RDONLY, 0600)) >= 0);
  for (; done < FILE_BYTES &&
         (done % (64 << 10) != 0 || now() < start + SECONDS_EACH);
       done += size)
    check((writes ? write(fd, buffer, size) : read(fd, buffer, size)) == size);
  check(close(fd) == 0);
  printf("%s-%ldK %.0f MB/s; ", writes ? "write" : "read", size >> 10,
         done / (now() - start) / 1e6);
  if (writes)
    unlink(name(-1));
}

static void *measure(void *unused) {
  check((fd = open(name(0), O_RDWR | O_CREAT | O_TRUNC, 0600)) >= 0);
  for (long i = 0; i < (long)sizeof buffer; i++)
    buffer[i] = i;
  for (long done = 0; done < FILE_BYTES; done += sizeof buffer)
    check(write(fd, buffer, sizeof buffer) == sizeof buffer);
  check(lseek(fd, 0, SEEK_SET) == 0);
  time_call("tell", tell);
  time_call("fstat", look);
  check(close(fd) == 0);
  time_call("open-missing", open_missing);
  time_call("open-close", open_close);
  time_call("create-remove", create_remove);
  time_call("proc-status", read_status);
  for (int writes = 0; writes < 2; writes++) {
    time_transfer(writes, 4 << 10);
    time_transfer(writes, 128 << 10);
    time_transfer(writes, sizeof buffer);
  }
  check(unlink(name(0)) == 0);
  puts("");
  return unused;
}

int main(int argc, char **) {
  pthread_t thread;
  if (argc == 1)
    return measure(NULL) != NULL;
  check(pthread_create(&thread, NULL, measure, NULL) == 0 &&
        pthread_join(thread, NULL) == 0);
}
