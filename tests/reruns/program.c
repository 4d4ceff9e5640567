// Takes the steps in its arguments, each a verb and a name. All that it writes depends on all that it has learnt.
#include <fcntl.h>
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static unsigned long state = 1;

static void learn(long fact) { state = (state ^ fact) * 1099511628211; }

static void take(FILE *file) {
  learn(!file);
  for (int byte; file && (byte = getc(file)) != EOF;) learn(byte);
}

static void load(const char *name) {
  FILE *file = fopen(name, "r");
  take(file);
  if (file) fclose(file);
}

static void store(const char *name, int flags) {
  int file = open(name, O_WRONLY | O_CREAT | flags, 0666);
  learn(file < 0);
  if (file >= 0) dprintf(file, "%lx\n", state), close(file);
}

int main(int count, char **words) {
  for (int at = 1; at + 1 < count; at += 2) {
    const char *verb = words[at], *name = words[at + 1];
    char line[200];
    struct stat status;
    glob_t found = {0};
    if (!strcmp(verb, "read")) load(name);
    else if (!strcmp(verb, "write")) store(name, O_TRUNC);
    else if (!strcmp(verb, "append")) store(name, O_APPEND);
    else if (!strcmp(verb, "claim")) store(name, O_EXCL);
    else if (!strcmp(verb, "rewrite")) load(name), store(name, O_TRUNC);
    else if (!strcmp(verb, "replace")) load(name), store("draft", O_TRUNC), learn(rename("draft", name));
    else if (!strcmp(verb, "remove")) learn(unlink(name));
    else if (!strcmp(verb, "test")) learn(access(name, F_OK));
    else if (!strcmp(verb, "measure")) learn(stat(name, &status) ? -1 : status.st_size);
    else if (!strcmp(verb, "list")) glob(name, 0, 0, &found), learn(found.gl_pathc);
    else if (!strcmp(verb, "input")) take(stdin);
    else if (!strcmp(verb, "print")) dprintf(1, "%lx\n", state);
    else if (!strcmp(verb, "child-reads")) {
      snprintf(line, sizeof line, "cat %s 2>/dev/null", name);
      FILE *pipe = popen(line, "r");
      take(pipe), pclose(pipe);
    } else if (!strcmp(verb, "child-writes")) {
      snprintf(line, sizeof line, "echo %lx >%s", state, name);
      learn(system(line));
    } else if (!strcmp(verb, "await")) {
      for (dprintf(2, "awaits %s\n", name); access(name, F_OK);) usleep(5000);
    } else abort();
  }
  dprintf(1, "%lx\n", state);
}
