#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int words, char **word) {
  int file = open(word[0], O_RDONLY);
  char *both = mmap(NULL, 8192, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mmap(both + 4096, 4096, PROT_READ, MAP_SHARED | MAP_FIXED, file, 0);
  int error = mprotect(both, 8192, PROT_READ | PROT_WRITE) ? errno : 0;
  printf("errno %d, and a read into the first page gives %zd\n", error, read(file, both, 1));
}
