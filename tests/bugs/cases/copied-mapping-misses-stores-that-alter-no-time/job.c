#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static void await(const char *name) {
  while (access(name, F_OK)) usleep(10000);
}
int main(int count, char **_) {
  volatile char *view = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open("data", O_RDWR), 0);
  if (count > 1) {
    *view = 'o';
    await("ready");
    *view = 'n';
    return creat("go", 0600) < 0;
  }
  while (!*view) usleep(10000);
  putchar(*view);
  creat("ready", 0600);
  await("go");
  putchar(*view);
}
