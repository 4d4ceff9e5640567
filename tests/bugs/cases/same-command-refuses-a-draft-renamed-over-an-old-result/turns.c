// Does what its arguments say, in order, and fails if a call does, unless the step begins with a dash.
// "meet X" says X, and waits for the file ../signs/X.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

static int put(const char *name, const char *mode, const char *word) {
  FILE *file = fopen(name, mode);
  return !file || fprintf(file, "%s\n", word) < 0 || fclose(file);
}

static int get(const char *name, int *sum) {
  FILE *file = fopen(name, "r");
  for (int it; file && fscanf(file, "%d", &it) == 1;) *sum += it;
  return !file || fclose(file);
}

static int count(const char *name, int *sum) {
  DIR *folder = opendir(name);
  for (struct dirent *it; folder && (it = readdir(folder));) *sum += it->d_name[0] != '.';
  return !folder || closedir(folder);
}

int main(int argc, char **argv) {
  FILE *held = 0;
  int sum = 0;
  for (char **step = argv + 1; *step; step++) {
    char verb[16], a[256], b[256], text[300];
    int failed = 0, may_fail = **step == '-';
    sscanf(*step + may_fail, "%15s %255s %255s", verb, a, b);
#define ON(word) if (!strcmp(verb, word))
    ON("meet") for (fprintf(stderr, "%s\n", a), sprintf(text, "../signs/%s", a); access(text, F_OK);) usleep(20000);
    ON("mkdir") failed = mkdir(a, 0777);
    ON("mkdir-wait") while (mkdir(a, 0777)) usleep(20000);
    ON("rmdir") failed = rmdir(a);
    ON("mv") failed = rename(a, b);
    ON("ln") failed = link(a, b);
    ON("mv-new") failed = renameat2(AT_FDCWD, a, AT_FDCWD, b, RENAME_NOREPLACE);
    ON("rm") failed = unlink(a);
    ON("symlink") failed = symlink(a, b);
    ON("create-wait") while (close(open(a, O_WRONLY | O_CREAT | O_EXCL, 0666))) usleep(20000);
    ON("write") failed = put(a, "w", b);
    ON("edit") failed = put(a, "r+", b);
    ON("append") failed = put(a, "a", b);
    ON("open") failed = !(held = fopen(a, b));
    ON("put") failed = fprintf(held, "%s\n", a) < 0 || fflush(held);
    ON("lock") failed = flock(fileno(held), LOCK_EX);
    ON("unlock") failed = flock(fileno(held), LOCK_UN);
    ON("close") failed = fclose(held);
    ON("add") sum += atoi(a);
    ON("load") failed = get(a, &sum);
    ON("count") failed = count(a, &sum);
    ON("store") sprintf(text, "%d", sum), failed = put(a, b, text), sum = 0;
    ON("print") printf("%d\n", sum);
    ON("sh") failed = system(*step + 3);
    if (failed && !may_fail) return perror(*step), 1;
  }
}
