#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>

// Far enough apart that to fetch one does not fetch the other.
enum { FAR = 1 << 20 };

#ifdef EDITION
const char table[3 * FAR] = {[FAR] = EDITION, [2 * FAR] = EDITION};
#else
int main(int count, char **words) {
  void *library = dlopen(words[1], RTLD_NOW);
  const volatile char *editions = dlsym(library, "table");
  editions[FAR];
  if (count > 2) dlclose(library);
  fclose(fopen("begun", "w"));
  while (access("go", F_OK)) usleep(10000);
  if (count > 2) editions = dlsym(dlopen(words[1], RTLD_NOW), "table");
  printf("%d %d\n", editions[FAR], editions[2 * FAR]);
}
#endif
