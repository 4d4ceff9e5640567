// Reads one page of a library before there is a file `go`, and that and another afterwards. It also maps the library's file itself.
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { FAR = 300 << 10 };
#ifdef EDITION
const char table[3 * FAR] = {[FAR] = EDITION, [2 * FAR] = EDITION};
#else
int main(int count, char **words) {
  int file = open(words[1], O_RDONLY), is_shared = !strcmp(words[2], "shared");
  if (is_shared) mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0);
  int is_closed = !strcmp(words[2], "closed");
  void *library = dlopen(words[1], RTLD_NOW);
  const volatile char *editions = dlsym(library, "table");
  editions[FAR];
  if (is_closed) dlclose(library);
  fclose(fopen("begun", "w"));
  while (access("go", F_OK)) usleep(10000);
  if (is_closed) editions = dlsym(dlopen(words[1], RTLD_NOW), "table");
  if (!is_shared) mmap(0, 4096, PROT_READ, MAP_PRIVATE, file, 0);
  printf("%d %d\n", editions[FAR], editions[2 * FAR]);
}
#endif
