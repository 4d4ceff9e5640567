#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static volatile int rang;

static void ring(int number) { rang = 1; }

int main(void) {
  signal(SIGALRM, ring);
  alarm(1);
  mkdir("set", 0700);
  usleep(1500000);
  int seen = rang;
  puts(seen ? "rang" : "silent");
}
