// saver FILE: fills its mapping of the file and saves it, until there is a file `go`. It survives SIGBUS.
// saver FILE cut: empties the file and grows it again, many times.
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static sigjmp_buf again;
static void on_bus(int unused) { siglongjmp(again, 1); }

int main(int argc, char **argv) {
  int file = open(argv[1], O_RDWR);
  long len = lseek(file, 0, SEEK_END);
  if (argc > 2) {
    for (int i = 0; i < 2000; i++) ftruncate(file, 0), usleep(i % 50), ftruncate(file, len), usleep(i % 70);
    return 0;
  }
  char *all = mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  static volatile int round;
  signal(SIGBUS, on_bus);
  close(creat("started", 0600));
  sigsetjmp(again, 1);
  while (access("go", F_OK)) {
    memset(all, ++round, len);
    msync(all, len, MS_ASYNC);
  }
}
