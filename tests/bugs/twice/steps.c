// Takes the steps in $STEPS, one a line, and at the end prints what it has read.
//   read FILE | update FILE | lock FILE | count PATTERN | remove FILE | size FILE | resolve FILE
//   | link FILE | move FILE (both to `work`) | run COMMAND | wait FILE
#include <fcntl.h>
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static char answer[9999];
static void take(FILE *file) { if (file) fread(answer + strlen(answer), 1, 99, file); }
int main(void) {
  for (char *steps = strdup(getenv("STEPS")), *rest; (rest = strsep(&steps, "\n"));) {
    char *verb = strsep(&rest, " ");
    FILE *file;
    struct stat status;
    glob_t found = {0};
    if (!strcmp(verb, "read") && (file = fopen(rest, "r"))) take(file), fclose(file);
    if (!strcmp(verb, "update") && (file = fopen(rest, "r+"))) take(file), fclose(file);
    if (!strcmp(verb, "lock")) lockf(creat(rest, 0600), F_LOCK, 0);
    if (!strcmp(verb, "run")) take(file = popen(rest, "r")), pclose(file);
    if (!strcmp(verb, "remove")) unlink(rest);
    if (!strcmp(verb, "link")) link(rest, "work");
    if (!strcmp(verb, "move")) rename(rest, "work");
    if (!strcmp(verb, "size") && !stat(rest, &status)) sprintf(answer, "%ld", status.st_size);
    if (!strcmp(verb, "resolve") && (file = fopen(realpath(rest, 0), "r"))) take(file), fclose(file);
    if (!strcmp(verb, "count")) glob(rest, 0, 0, &found), sprintf(answer, "%zu", found.gl_pathc);
    if (!strcmp(verb, "wait")) for (fputs("waiting\n", stderr); access(rest, F_OK);) usleep(20000);
  }
  puts(answer);
}
