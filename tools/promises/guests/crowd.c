/* crowd STOP: 1,024 threads meet twice in each step. Each takes one mutex, and loads what another stored in the step before. */
#include "common.h"

enum { THREADS = 1024 };
static pthread_barrier_t barrier;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static u64 count PAGE;
static volatile u64 slots[2][THREADS][8] PAGE;
static const char *stop_file;

static void *work(void *a) {
  long t = (long)a;
  for (u64 step = 0, before = 0; !stopping; step++) {
    long other = mix(step + t) % THREADS;
    KEEP("together", step == out_step, "thread %ld is at step %lu of %lu", t, step, out_step);
    KEEP("no-lost-store", !step || slots[~step & 1][other][0] == before + other, "thread %ld missed a store of thread %ld", t, other);
    slots[step & 1][t][0] = (before = out_chain) + t;
    pthread_mutex_lock(&mutex);
    count++;
    pthread_mutex_unlock(&mutex);
    pthread_barrier_wait(&barrier);
    if (t == step % THREADS) {
      KEEP("locks", count == (step + 1) * THREADS, "the count is %lu at step %lu", count, step);
      emit(fresh());
      usleep(200000);
      stopping = should_stop(stop_file);
    }
    pthread_barrier_wait(&barrier);
  }
  return a;
}

int main(int argc, char **argv) {
  static pthread_t threads[THREADS];
  stop_file = argv[1];
  pthread_barrier_init(&barrier, 0, THREADS);
  for (long t = 1; t < THREADS; t++) CHECK(!pthread_create(threads + t, 0, work, (void *)t), "create");
  work(0);
  for (long t = 1; t < THREADS; t++) { void *got; KEEP("locks", !pthread_join(threads[t], &got) && got == (void *)t, "join"); }
  emit_end();
}
