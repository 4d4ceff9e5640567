#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static int is_listed(char *page) {
  FILE *maps = fopen("/proc/self/maps", "r");
  char *start, *end;
  while (fscanf(maps, "%lx-%lx%*[^\n]", &start, &end) == 2) if (start <= page && page < end) return 1;
  return 0;
}

int main(void) {
  char *page = (char *)mmap(0, 3 * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + 4096;
  int status;
  *page = 1;
  if (!fork()) _exit(munmap(page, 4096) || is_listed(page));
  wait(&status);
  return status ? 1 : is_listed(page) && *page ? 0 : 2;
}
