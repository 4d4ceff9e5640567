#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
  unsigned long size = 64 << 20, seed = 1, sum = 0;
  int reference = open("reference", O_RDWR | O_CREAT, 0600), notes = open("notes", O_RDWR | O_CREAT, 0600);
  if (ftruncate(reference, size) || ftruncate(notes, 4096)) return 2;
  volatile char *table = mmap(0, size, PROT_READ, MAP_PRIVATE, reference, 0);
  volatile char *last = argc > 1 ? "" : mmap(0, 4096, PROT_READ, MAP_PRIVATE, notes, 0);
  if (!fork()) {
    usleep(10);
    for (long i = 0; i < 20000000; i++) seed = seed * 6364136223846793005 + 1, sum += 1 + table[(seed >> 20) % size];
    printf("sum %lu\n", sum);
    return 0;
  }
  while (!waitpid(-1, 0, WNOHANG)) {
    char next = *last + 1;
    if (pwrite(notes, &next, 1, 0) != 1) return 2;
    usleep(50000);
  }
}
