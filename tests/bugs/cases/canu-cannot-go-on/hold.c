// Holds overlapInCore, which has read its inputs by then, at its first thread until SIGNS/go comes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int pthread_create(void *thread, void *attributes, void *start, void *argument) {
  if (!strcmp(program_invocation_short_name, "overlapInCore"))
    for (mkdir(SIGNS "/held", 0777); access(SIGNS "/go", F_OK);) usleep(20000);
  return ((int (*)())dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, start, argument);
}
