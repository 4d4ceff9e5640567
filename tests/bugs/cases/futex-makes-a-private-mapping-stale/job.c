#include <fcntl.h>
#include <linux/futex.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MIB = 1 << 20 };
static int other;

int main(int argc, char **argv) {
  int fd = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600);
  ftruncate(fd, 3 * MIB);
  volatile char *view = mmap(0, 3 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
  if (argc == 1) {
    syscall(SYS_futex, view, FUTEX_WAIT_PRIVATE, 1, 0, 0, 0);
    syscall(SYS_futex, view + MIB, FUTEX_CMP_REQUEUE_PRIVATE, 1, 1, &other, view[MIB]);
    syscall(SYS_futex, view + 2 * MIB, FUTEX_WAKE_OP_PRIVATE, 1, 1, &other, 0);
  }
  for (int i = 0; i < 3; i++) pwrite(fd, "n", 1, i * MIB), putchar(view[i * MIB] ?: 'o');
}
