#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

static struct { pthread_mutex_t mutex; long turns; int word; } *shared;

static void work(int spins) {
  for (int i = 0; i < 400; i++) {
    if (spins) while (!__sync_bool_compare_and_swap(&shared->word, 0, 1));
    else pthread_mutex_lock(&shared->mutex);
    shared->turns++;
    usleep(200);
    if (spins) __atomic_store_n(&shared->word, 0, __ATOMIC_SEQ_CST);
    else pthread_mutex_unlock(&shared->mutex);
    usleep(2000);
  }
}

int main(int argc, char **argv) {
  pthread_mutexattr_t kind;
  shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(&shared->mutex, &kind);
  for (int i = 0; i < 4; i++)
    if (!fork()) work(argc == 1), _exit(0);
  work(argc == 1);
  while (wait(0) > 0);
  printf("%ld turns\n", shared->turns);
}
