// job FILE other WAY is the other process, and job FILE ITS-PID WAY the job. One of them says whether all was right.
#include <fcntl.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { SIZE = 4 << 20, FAR = SIZE / 16, TURNS = 2000 };
static const char *way;
static int is(const char *name) { return !strcmp(way, name); }
static void say(int is_right) { printf(is_right ? "right" : "wrong"); }
static void *map(const char *name, long len, int writes) {
  return mmap(0, len, PROT_READ | (writes ? PROT_WRITE : 0), MAP_SHARED, open(name, writes ? O_RDWR : O_RDONLY), 0);
}
static void await(const char *name) {
  while (access(name, F_OK) && access("done", F_OK)) usleep(1000);
}
static void other(atomic_long *words, atomic_char *flag) {
  sigset_t signals;
  sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, 0);
  int told = open("told", O_RDONLY), number;
  // Its pages are already writable, so later stores alter no time.
  words[0] = words[FAR] = 0;
  creat("ready", 0600);
  if (is("add") || is("read")) await("begun");
  if (is("add")) {
    for (int turn = 0; turn < TURNS; turn++) words[0]++, usleep(20);
    words[FAR] = 1;
    write(open("told", O_WRONLY), "x", 1);
    return;
  }
  if (is("read")) {
    words[0] = 1, words[FAR] = 1;
    write(open("told", O_WRONLY), "x", 1);
    return;
  }
  if (is("signal")) sigwait(&signals, &number);
  while (is("line") && !read(told, &number, 1) || is("flag") && !*flag) usleep(1000);
  say(words[0] == 7);
  creat("done", 0600);
}
int main(int count, char **args) {
  way = args[3];
  int is_other = !strcmp(args[2], "other"), told = open("told", O_RDWR), byte;
  atomic_long *words = map(args[1], SIZE, is_other || !is("read"));
  atomic_char *flag = map("flag", 1, 1);
  if (is_other) return other(words, flag), 0;
  if (is("add")) {
    creat("begun", 0600);
    long turns = 0;
    for (; !read(told, &byte, 1); turns++) words[0]++;
    say(words[0] == turns + TURNS);
  } else if (is("read")) {
    long first = words[0];
    creat("begun", 0600);
    while (!read(told, &byte, 1)) {}
    say(!first && words[FAR] && words[0]);
  } else {
    words[0] = 7;
    if (is("line")) write(told, "x", 1);
    if (is("signal")) kill(atoi(args[2]), SIGUSR1);
    if (is("flag")) *flag = 1;
    await("done");
  }
}
