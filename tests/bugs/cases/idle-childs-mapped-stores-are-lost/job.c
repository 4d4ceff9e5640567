// Its child stores to a mapped file once the program has ended, and then has nothing more to do.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int file = open("data", O_RDWR | O_CREAT | O_TRUNC, 0600), alive[2];
  write(file, "o", 1), pipe(alive);
  char *view = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), nothing;
  if (fork()) return 0;
  close(alive[1]), read(alive[0], &nothing, 1);
  *view = 'n';
  if (argc > 1) pause();
  sleep(30);
}
