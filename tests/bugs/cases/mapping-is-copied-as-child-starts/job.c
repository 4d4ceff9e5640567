// Starts a child just as a thread has used a small mapped file enough for it to become a copy.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
static volatile char *view;
static int told[2];

static void *use(void *unused) {
  for (int i = 1; i <= 1030; i++) {
    if (i == 1022) write(told[1], "", 1);
    view[8] = i;
  }
  return 0;
}

int main(void) {
  int missed = 0;
  pipe(told);
  mkfifo("go", 0600);
  int go = open("go", O_RDWR | O_CLOEXEC);
  for (int round = 0; round < 10; round++) {
    char byte;
    pthread_t user;
    unlink("data");
    int fd = open("data", O_RDWR | O_CREAT, 0600);
    write(fd, "old, and a counter", 18);
    view = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    pthread_create(&user, 0, use, 0);
    read(told[0], &byte, 1);
    FILE *child = popen("exec <go; read _; printf n 1<>data; echo; read _", "r");
    pthread_join(user, 0);
    byte = *view;
    write(go, "\n", 1);
    getc(child);
    missed += *view != 'n';
    write(go, "\n", 1);
    pclose(child);
    munmap((void *)view, 4096);
    close(fd);
  }
  printf("%d\n", missed);
}
