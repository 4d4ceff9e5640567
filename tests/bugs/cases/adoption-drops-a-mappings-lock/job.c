// With an argument, it keeps the descriptor until `close` comes.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

int main(int argc, char **argv) {
  prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
  int file = open("data", O_RDONLY);
  if (flock(file, LOCK_EX) || mmap(0, 4096, PROT_READ, MAP_PRIVATE, file, 0) == MAP_FAILED) return 1;
  if (argc == 1) close(file);
  close(creat("ready", 0600));
  for (; access("go", F_OK); usleep(10000))
    if (file >= 0 && !access("close", F_OK)) close(file), file = -1, close(creat("closed", 0600));
}
