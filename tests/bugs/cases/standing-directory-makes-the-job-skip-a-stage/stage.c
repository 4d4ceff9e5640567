// Does a sample unless its directory is there.
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static void meet(const char *word, const char *sign) {
  for (fprintf(stderr, "%s\n", word); access(sign, F_OK);) usleep(20000);
}

int main(void) {
  meet("one", "../signs/one");
  if (access("sample", F_OK)) {
    FILE *result = mkdir("sample", 0777) ? 0 : fopen("sample/result", "w");
    if (!result || fputs("42\n", result) < 0 || fclose(result)) return 1;
  }
  meet("two", "../signs/two");
}
