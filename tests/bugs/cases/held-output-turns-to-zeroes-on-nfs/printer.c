// printer GO: prints 16 MiB, and waits until the file GO exists.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  for (int i = 0; i < 1 << 20; i++) printf("%015d\n", i);
  if (fflush(stdout)) return 1;
  close(creat("waiting", 0644));
  while (access(argv[1], F_OK)) usleep(20000);
  return 0;
}
