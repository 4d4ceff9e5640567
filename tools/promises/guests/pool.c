/* pool STOP: a producer deals tasks to the queues of a pool, whose idle workers try every queue's lock in turn.
 * A task counts keys in a table, and answers with a list of tiny blocks. Each block is freed by another thread than made it.
 * In each step the producer checks that every task was done once, and that the table holds exactly what was counted. */
#include "common.h"

enum { WORKERS = 12, QUEUES = 96, TASKS = 24, KEYS = 6, CELLS = 1 << 17 };
typedef struct Link { struct Link *next; u64 value; } Link;
typedef struct Task { struct Task *next; u64 seed, runs; Link *answer; } Task;
static struct { pthread_mutex_t lock; Task *first; u64 taken; char rest[120]; } queues[QUEUES] PAGE;
static struct { pthread_mutex_t lock; pthread_cond_t dealt, finished; u64 deals, done; } state PAGE;
static struct { u64 sum, count; } *table, *model;

static Task *take(long q, int may_wait) {
  if (may_wait ? pthread_mutex_lock(&queues[q].lock) : pthread_mutex_trylock(&queues[q].lock)) return 0;
  Task *task = queues[q].first;
  if (task) queues[q].first = task->next, queues[q].taken++;
  pthread_mutex_unlock(&queues[q].lock);
  return task;
}

/* One key in four is one of a few. */
static u64 cell_of(u64 key) { return (key % 4 ? key >> 8 : mix(key >> 8 & 7)) % CELLS; }

static void run(Task *task) {
  for (u64 i = 0, key = task->seed; i < KEYS; i++, key = mix(key)) {
    u64 cell = cell_of(key), sum;
    do sum = *(volatile u64 *)&table[cell].sum; while (!__sync_bool_compare_and_swap(&table[cell].sum, sum, sum + key));
    __sync_fetch_and_add(&table[cell].count, 1);
    Link *link = malloc(sizeof *link);
    *link = (Link){task->answer, key}, task->answer = link;
  }
  task->runs++;
  pthread_mutex_lock(&state.lock);
  if (++state.done % TASKS == 0) pthread_cond_signal(&state.finished);
  pthread_mutex_unlock(&state.lock);
}

static void *work(void *a) {
  for (u64 t = (long)a, deals = 0; !stopping;) {
    Task *task;
    for (long i = 0; i < QUEUES; i++) if ((task = take((t * QUEUES / WORKERS + i) % QUEUES, 0))) run(task), i = -1;
    for (long q = t; q < QUEUES; q += WORKERS) while ((task = take(q, 1))) run(task);
    pthread_mutex_lock(&state.lock);
    while (state.deals == deals) pthread_cond_wait(&state.dealt, &state.lock);
    deals = state.deals;
    pthread_mutex_unlock(&state.lock);
  }
  return a;
}

static void announce_and_await(u64 done) {
  pthread_mutex_lock(&state.lock);
  state.deals++;
  pthread_cond_broadcast(&state.dealt);
  while (state.done < done) pthread_cond_wait(&state.finished, &state.lock);
  KEEP("locks", state.done == done, "%lu tasks of %lu were done", state.done, done);
  pthread_mutex_unlock(&state.lock);
}

static void check_cell(u64 cell) {
  KEEP("no-lost-store", table[cell].sum == model[cell].sum && table[cell].count == model[cell].count, "cell %lu has counted %lu of %lu", cell, table[cell].count, model[cell].count);
}

static void step(void) {
  Task *tasks[TASKS];
  rs = fresh();
  for (int i = 0; i < TASKS; i++) {
    long q = rnd() % QUEUES;
    Task *task = tasks[i] = malloc(sizeof *task);
    pthread_mutex_lock(&queues[q].lock);
    *task = (Task){queues[q].first, rnd()}, queues[q].first = task;
    pthread_mutex_unlock(&queues[q].lock);
  }
  announce_and_await((out_step + 1) * TASKS);
  for (int i = 0; i < TASKS; i++) {
    u64 balance = 0;
    for (u64 k = 0, key = tasks[i]->seed; k < KEYS; k++, key = mix(key)) model[cell_of(key)].sum += key, model[cell_of(key)].count++, balance += key;
    for (Link *link = tasks[i]->answer, *next; link; link = next) balance -= link->value, next = link->next, free(link);
    KEEP("no-lost-store", tasks[i]->runs == 1 && !balance, "a task ran %lu times, and its answer is off by %lx", tasks[i]->runs, balance);
  }
  for (int i = 0; i < TASKS; i++) check_cell(cell_of(tasks[i]->seed)), free(tasks[i]);
  emit(rnd());
}

int main(int argc, char **argv) {
  pthread_t threads[WORKERS];
  u64 taken = 0;
  table = calloc(CELLS, sizeof *table), model = calloc(CELLS, sizeof *model);
  for (long t = 0; t < WORKERS; t++) CHECK(!pthread_create(threads + t, 0, work, (void *)t), "create");
  while (!should_stop(argv[1])) step(), usleep(20000);
  stopping = 1;
  announce_and_await(out_step * TASKS);
  for (long t = 0; t < WORKERS; t++) KEEP("locks", !pthread_join(threads[t], 0), "join");
  for (long q = 0; q < QUEUES; q++) taken += queues[q].taken;
  KEEP("locks", taken == out_step * TASKS, "%lu tasks were taken in %lu steps", taken, out_step);
  for (u64 cell = 0; cell < CELLS; cell++) check_cell(cell);
  emit_end();
}
