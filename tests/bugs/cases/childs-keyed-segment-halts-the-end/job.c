// A child makes a System V segment with a key, and nobody removes it. With an argument, the parent makes it.
#include <stdio.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

static void make(void) { *(char *)shmat(shmget(0x7e57, 8192, IPC_CREAT | 0600), 0, 0) = 5; }

int main(int argc, char **argv) {
  if (argc > 1) make();
  if (!fork()) make(), _exit(0);
  wait(0);
  puts("done");
}
