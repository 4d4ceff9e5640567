// Does what its arguments say, in order, and fails if a call does.
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int append(const char *name, const char *word) {
  int fd = open(name, O_WRONLY | O_CREAT | O_APPEND, 0600);
  return dprintf(fd, "%s\n", word) < 0 || close(fd);
}

static int remove_all(const char *name) {
  DIR *directory = opendir(name);
  for (struct dirent *entry; (entry = readdir(directory));) unlinkat(dirfd(directory), entry->d_name, 0);
  return closedir(directory) || rmdir(name);
}

int main(int argc, char **argv) {
  for (char **step = argv + 1; *step; step++) {
    char verb[16], a[256], b[256];
    int failed = 0;
    sscanf(*step, "%15s %255s %255s", verb, a, b);
    if (!strcmp(verb, "say")) fprintf(stderr, "%s\n", a);
    if (!strcmp(verb, "await")) while (access(a, F_OK)) usleep(20000);
    if (!strcmp(verb, "mkdir")) failed = mkdir(a, 0700);
    if (!strcmp(verb, "mv")) failed = rename(a, b);
    if (!strcmp(verb, "rm")) failed = unlink(a);
    if (!strcmp(verb, "rm-r")) failed = remove_all(a);
    if (!strcmp(verb, "append")) failed = append(a, b);
    if (!strcmp(verb, "sh")) failed = system(*step + 3);
    if (failed) return perror(*step), 1;
  }
}
