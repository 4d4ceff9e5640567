#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 1 << 20 };
static volatile char *shared, *view;

static void fill(char letter) {
  for (int i = 0; i < SIZE; i++) shared[i] = letter;
}

int main(void) {
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), status;
  char found[6] = "", name[16];
  ftruncate(fd, SIZE);
  shared = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  view = (char *)mmap(0, SIZE, PROT_READ, MAP_PRIVATE, fd, 0) + SIZE / 2;
  *view;
  fill('a'), found[0] = *view;
  fill('b'), prctl(PR_SET_NAME, view), prctl(PR_GET_NAME, name), found[1] = *name;
  fill('c');
  if (!fork()) _exit(*view);
  wait(&status), found[2] = WEXITSTATUS(status);
  fill('d'), found[3] = *view;
  fill('-'), close(creat("ready", 0600));
  while (access("gate", F_OK)) usleep(10000);
  shared[SIZE / 2] = 'e', found[4] = *view;
  for (int i = 0; i < 5; i++) putchar(found[i] ?: '0');
}
