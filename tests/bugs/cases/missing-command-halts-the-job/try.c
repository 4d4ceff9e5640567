#include <pthread.h>
#include <spawn.h>
#include <sys/wait.h>

static void *try(void *command) {
  for (int i = 0, child; i < 60; i++)
    if (!posix_spawn(&child, command, NULL, NULL, (char *[]){command, NULL}, NULL))
      waitpid(child, NULL, 0);
  return NULL;
}

int main(int words, char **word) {
  pthread_t threads[16];
  for (int i = 0; i < 16; i++) pthread_create(threads + i, NULL, try, word[1]);
  for (int i = 0; i < 16; i++) pthread_join(threads[i], NULL);
}
