// unclosed FILE: writes 16 MiB to FILE, waits until the file "end" exists, and exits without closing it.
#include <fcntl.h>
#include <unistd.h>
static char block[1 << 20] = "text";
int main(int argc, char **argv) {
  int fd = creat(argv[1], 0644);
  for (int i = 0; i < 16; i++)
    if (write(fd, block, sizeof block) != sizeof block) return 1;
  close(creat("waiting", 0644));
  while (access("end", F_OK)) usleep(20000);
}
