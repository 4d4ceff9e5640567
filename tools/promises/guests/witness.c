/* witness STOP THREADS INPUT [NAME=VALUE...]: works in rounds, and writes down what each thread saw.
 *
 * Before each P line (see common.h) it writes    R STEP PAGES|OPS|OPS|...    with one list for each thread:
 *   wK=V  a store to word K       rK=V  a load from it       xK=OLD:NEW  an atomic exchange or addition
 *   m=N   the count that it found under the mutex            c=N  its turn at the condition variable
 * Values are relative to a base that is new in each round, so a stale one is absurd. The judge checks those lines.
 * The guest itself checks what is too large to write down: heap pages, input, and what must go back together. */
#include "common.h"
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/wait.h>

enum { MOST = 16, OPS = 18, SHARED = 3 };
static long T, heap_mb = 16, pages = 16, hot_ops = 20, file_ops = 10, compute, sweep, spinners, forks, execs, port, from_stdin, status, sabotage;
static const char *stop_file, *input;
static char prefix[16]; /* Of its files' names, so that two can share a directory. */
static u64 *heap, *nonces, part;
static pthread_barrier_t barrier;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, turn_mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t turn_changed = PTHREAD_COND_INITIALIZER;
static struct { volatile u64 own[MOST], shared; volatile uint8_t bytes[MOST]; } hot PAGE;
static struct { u64 count, clock; } guarded PAGE;
static struct { u64 chain, hot_ops; int length; char ops[1024]; } PAGE per[MOST];
static struct { int stop; u64 turn, stamp; } control PAGE;
static volatile u64 words[MOST + SHARED][512] PAGE;
static volatile int signals;
static int journal, server = -1;
static pid_t pid;

/* Even words share one page, and odd ones have a page each. */
static volatile u64 *word(int k) { return k % 2 ? &words[k][0] : &words[0][k]; }
#define NOTE(...) (per[t].length += sprintf(per[t].ops + per[t].length, __VA_ARGS__))

static void race(long t, u64 base) {
  long stored = 0;
  for (int i = 0; i < OPS; i++) {
    int what = rnd() % 10, k = T + rnd() % SHARED;
    if (what < 3) { *word(t) = base + ++stored; NOTE("w%ld=%ld ", t, stored); }
    else if (what < 8) { k = rnd() % (T + SHARED); long v = *word(k) - base; NOTE("r%d=%ld ", k, v); }
    else if (k == T) { long v = __sync_fetch_and_add(word(k), 1) - base; NOTE("x%d=%ld:%ld ", k, v, v + 1); }
    else { long n = 1 + t * OPS + i, v = __atomic_exchange_n(word(k), base + n, __ATOMIC_SEQ_CST) - base; NOTE("x%d=%ld:%ld ", k, v, n); }
    if (rnd() % 6 == 0) usleep(rnd() % 300);
  }
}

static void check_page(u64 p) {
  u64 *w = heap + p * 512, n = nonces[p];
  for (int i = 0; i < 512; i++) KEEP("no-lost-store", w[i] == n * (i + 1), "page %lu word %d is %lx, not %lx", p, i, w[i], n * (i + 1));
}
static void set_page(u64 p, u64 n) {
  nonces[p] = n;
  for (int i = 0; i < 512; i++) heap[p * 512 + i] = n * (i + 1);
}

/* A forked child keeps the chain in its own memory, in shared memory and in a file. */
static struct { sem_t ask; u64 chain, answer; } *with_child;
static int from_child[2];
static pid_t child;
static void start_child(void) {
  with_child = mmap(0, 4096, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(!sem_init(&with_child->ask, 1, 0) && !pipe(from_child), "semaphore and pipe");
  u64 *mine = malloc(1 << 16), last = out_chain;
  for (int i = 0; i < 8192; i++) mine[i] = last + i;
  child = fork();
  KEEP("forked-child", child >= 0, "fork");
  if (child) { free(mine); close(from_child[1]); return; }
  for (;;) {
    while (sem_wait(&with_child->ask)) {}
    u64 chain = with_child->chain;
    if (!chain) _exit(7);
    for (int i = 0; i < 8192; i++) { KEEP("forked-child", mine[i] == last + i, "its own memory"); mine[i] = chain + i; }
    dprintf(10, "%lx\n", chain);
    with_child->answer = last;
    KEEP("forked-child", write(from_child[1], &chain, 8) == 8, "pipe");
    last = chain;
  }
}
static void ask_child(u64 before) {
  u64 got;
  with_child->chain = out_chain;
  sem_post(&with_child->ask);
  KEEP("forked-child", read(from_child[0], &got, 8) == 8 && got == out_chain && with_child->answer == before, "the child is at another step");
}
static void end_child(void) {
  int how;
  with_child->chain = 0;
  sem_post(&with_child->ask);
  KEEP("forked-child", waitpid(child, &how, 0) == child && WIFEXITED(how) && WEXITSTATUS(how) == 7, "its status is %x", how);
  close(from_child[0]);
  munmap(with_child, 4096);
}

/* Tells the server outside the chain, and expects it back. A reset is mended by connecting again. */
static void talk(void) {
  char sent[64], got[64];
  int n = sprintf(sent, "%lu %lx\n", out_step - 1, out_chain);
  for (;; close(server), server = -1) {
    if (server < 0) {
      struct sockaddr_in to = {AF_INET, htons(port), {inet_addr("10.94.255.1")}};
      server = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
      if (connect(server, (void *)&to, sizeof to)) { dprintf(2, "RESET connect %d %lx\n", errno, fresh()); usleep(100000); continue; }
    }
    long r = send(server, sent, n, MSG_NOSIGNAL);
    if (r == n) r = recv(server, got, n, MSG_WAITALL);
    if (r < 0) { dprintf(2, "RESET %d %lx\n", errno, fresh()); continue; }
    KEEP("sockets", r == n && !memcmp(sent, got, n), "%ld bytes came back for step %lu", r, out_step - 1);
    return;
  }
}

static void *echo(void *a) { return (void *)mix((u64)a); }
static void *spin(void *a) { while (!stopping) {} return 0; }
static void on_signal(int s) { __sync_fetch_and_add(&signals, 1); }

/* One thread does this alone, between two barriers. */
static void end_round(void) {
  static char line[MOST * 1024];
  static u64 talked, started;
  u64 nonce = 0, additions = 0, before = out_chain, now = now_ns(CLOCK_MONOTONIC);
  int n = sprintf(line, "R %lu %ld", out_step, pages * T);
  for (int t = 0; t < T; t++) nonce ^= per[t].chain, additions += per[t].hot_ops, n += sprintf(line + n, "|%s", per[t].ops);
  KEEP("no-lost-store", hot.shared == additions, "%lu additions of %lu", hot.shared, additions);
  line[n++] = '\n';
  if (write(2, line, n)) {}
  emit(nonce);
  dprintf(journal, "%lx\n", out_chain);
  char draft[32], latest[32];
  sprintf(draft, "%slatest.new", prefix), sprintf(latest, "%slatest", prefix);
  FILE *f = fopen(draft, "wx");
  KEEP("files", f && fprintf(f, "%lx\n", out_chain) > 0 && !fclose(f) && !rename(draft, latest), "latest");
  if (from_stdin) { u64 v; KEEP(from_stdin == 1 ? "piped-input" : "files", read(0, &v, 8) == 8 && v == out_step - 1, "got %lu at step %lu", v, out_step - 1); }
  if (forks) { ask_child(before); if (out_step % forks == 0) end_child(), start_child(); }
  if (port && now - talked > 2000000000) talk(), talked = now_ns(CLOCK_MONOTONIC);
  if (execs && now - started > 3000000000) {
    sprintf(line, "echo CHILD %lu %lx >&2; (sleep .3; echo %lx) | cat >&9", out_step - 1, out_chain, out_chain);
    KEEP("exec-child", !system(line), "system");
    started = now_ns(CLOCK_MONOTONIC);
  }
  for (int k = 0; k < T + SHARED; k++) *word(k) = out_chain;
  guarded.count = control.turn = control.stamp = out_chain;
  control.stop = should_stop(stop_file);
}

static void *work(void *a) {
  long t = (long)a;
  static __thread u64 in_tls;
  char name[32];
  struct stat was, is;
  sprintf(name, "%slog%ld", prefix, t);
  int log = open(name, O_RDWR | O_CREAT | O_EXCL, 0644), in = open(input, O_RDONLY);
  KEEP("files", log >= 0 && in >= 0 && !fstat(log, &was), "open %s", name);
  pid_t tid = gettid();
  u64 mine = 0, chain = 0, logged = 0, last_logged = 0, read_words = 0;
  for (u64 p = t * part; p < (t + 1) * part; p++) set_page(p, mix(p) | 1);
  pthread_barrier_wait(&barrier);
  for (u64 round = 0; !control.stop; round++) {
    u64 n = rs = fresh(), base = control.stamp, last;
    KEEP("together", round == out_step && base == out_chain && chain == per[t].chain && chain == in_tls, "thread %ld is in round %lu at step %lu", t, round, out_step);
    KEEP("files", !fstat(log, &is) && is.st_size == logged * 8 && (!logged || (pread(log, &last, 8, logged * 8 - 8) == 8 && last == last_logged)), "%s has %ld bytes, not %lu", name, is.st_size, logged * 8);
    KEEP("identity", gettid() == tid && getpid() == pid && is.st_ino == was.st_ino && is.st_dev == was.st_dev, "ids changed");
    per[t].length = 0;
    race(t, base);

    /* Each round a thread takes over another's part of the heap. */
    u64 first = (t + (compute ? round / 8 : round)) % T * part, start = rnd() % part;
    for (int i = 0; i < pages; i++) { u64 p = first + (start + i) % part; check_page(p); set_page(p, mix(n + i) | 1); }
    for (int i = 0; i < hot_ops; i++) {
      KEEP("no-lost-store", hot.own[t] == mine && hot.bytes[t] == (uint8_t)mine, "its own word is %lu, not %lu", hot.own[t], mine);
      hot.own[t] = ++mine, hot.bytes[t] = mine;
      if (i % 4 == 0) __sync_fetch_and_add(&hot.shared, 1), per[t].hot_ops++;
      for (volatile int j = 0; j < 300; j++) {}
    }
    for (int i = 0; i < 3; i++) {
      if (!sabotage) pthread_mutex_lock(&mutex);
      u64 count = guarded.count, before = guarded.clock, now = now_ns(CLOCK_MONOTONIC);
      KEEP("clock", sabotage || now >= before, "it went back by %lu ns", before - now);
      if (i == 1) sched_yield();
      guarded.clock = now, guarded.count = count + 1;
      if (!sabotage) pthread_mutex_unlock(&mutex);
      NOTE("m=%ld ", count - base);
    }
    pthread_mutex_lock(&turn_mutex);
    while (control.turn - base != (t + round) % T) pthread_cond_wait(&turn_changed, &turn_mutex);
    NOTE("c=%ld", control.turn++ - base);
    pthread_cond_broadcast(&turn_changed);
    pthread_mutex_unlock(&turn_mutex);
    if (round % T == t) {
      pthread_t other;
      void *result;
      KEEP("locks", !pthread_create(&other, 0, echo, (void *)n) && !pthread_join(other, &result) && (u64)result == mix(n), "join");
    }
    /* Phases of private work make the default placement spread the threads, and then gather them. */
    if (compute && round % 64 < 40) for (long i = 0; i < compute * 200000; i++) n = mix(n);

    for (int i = 0; i < file_ops; i++, logged++) { last_logged = rnd(); KEEP("files", write(log, &last_logged, 8) == 8, "write"); }
    for (int i = 0; i < file_ops; i++) {
      u64 w[8];
      long got = read(in, w, 64);
      if (!got && read_words == 1 << 17) { lseek(in, read_words = 0, SEEK_SET); continue; }
      KEEP("files", got == 64, "read gave %ld at word %lu", got, read_words);
      for (int j = 0; j < 8; j++, read_words++) KEEP("files", w[j] == read_words * 0x10001, "input word %lu is %lx", read_words, w[j]);
    }
    per[t].chain = in_tls = chain = mix(chain ^ n);
    pthread_barrier_wait(&barrier);
    for (u64 i = 0, p = rnd(); i < sweep; i++) check_page((p + i) % (part * T));
    if (t == round % T) end_round();
    else usleep(15000);
    pthread_barrier_wait(&barrier);
  }
  for (u64 p = t * part; p < (t + 1) * part; p++) check_page(p);
  return (void *)chain;
}

int main(int argc, char **argv) {
  stop_file = argv[1], T = atoi(argv[2]), input = argv[3], pid = getpid();
#define OPTION(name) sscanf(argv[i], #name "=%ld", &name)
  for (int i = 4; i < argc; i++)
    CHECK(OPTION(heap_mb) || OPTION(pages) || OPTION(hot_ops) || OPTION(file_ops) || OPTION(compute) || OPTION(sweep) || OPTION(spinners) || OPTION(forks) ||
          OPTION(execs) || OPTION(port) || OPTION(from_stdin) || OPTION(status) || OPTION(sabotage) || sscanf(argv[i], "prefix=%15s", prefix), "%s", argv[i]);
  if (getenv("SLURM_ARRAY_TASK_ID")) snprintf(prefix, sizeof prefix, "%s-", getenv("SLURM_ARRAY_TASK_ID"));
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_RESTART}, 0);
  part = heap_mb * 256 / T, heap = aligned_alloc(4096, heap_mb << 20), nonces = calloc(heap_mb * 256, 8);
  int flags = O_WRONLY | O_CREAT | O_EXCL | O_APPEND;
  if (execs) KEEP("files", dup2(open("children", flags, 0644), 9) == 9, "children");
  if (forks) { KEEP("files", dup2(open("forked", flags, 0644), 10) == 10, "forked"); start_child(); }
  char name[32];
  sprintf(name, "%sjournal", prefix);
  KEEP("files", (journal = open(name, flags, 0644)) >= 0, "journal");
  pthread_barrier_init(&barrier, 0, T);
  pthread_t threads[MOST], spinner;
  for (long t = 1; t < T; t++) CHECK(!pthread_create(threads + t, 0, work, (void *)t), "create");
  for (int i = 0; i < spinners; i++) CHECK(!pthread_create(&spinner, 0, spin, 0), "create");
  work(0);
  stopping = 1;
  for (long t = 1; t < T; t++) { void *chain; KEEP("locks", !pthread_join(threads[t], &chain) && (u64)chain == per[t].chain, "join"); }
  if (forks) end_child();
  dprintf(2, "SIGNALS %d %lx\n", signals, fresh());
  emit_end();
  return status;
}
