// job FILE: reads the mapped file, waits, and reads it again. job FILE store: changes it meanwhile.
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static void await(const char *name) {
  while (access(name, F_OK)) usleep(10000);
}
int main(int count, char **words) {
  volatile char *view = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open(words[1], O_RDWR), 0);
  char first = *view;
  if (count > 2) {
    creat("mapped", 0600);
    await("ready");
    *view = 'n';
    return creat("go", 0600) < 0;
  }
  creat("ready", 0600);
  await("go");
  printf("%c%c", first, *view);
}
