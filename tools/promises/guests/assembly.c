/* assembly STOP THREADS INPUT [NAME=VALUE...]: goes round an assembler's phases, so that the default policies use their mechanisms.
 *
 * Each phase is a step, lasts for about phase_ms, and checks all that it reads. Every value depends on fresh randomness,
 * so a page from an earlier round, or from an attempt that was undone, is wrong. phases=LETTERS chooses among them. */
#define PROMISE "no-lost-store"
#include "common.h"

enum { MOST = 1024, TURN = 8, RESULTS = 1 << 16, BINS = 256, CHUNKS = 1 << 16, GOODS = 29, INPUT_WORDS = 1 << 17 };
typedef struct Block { struct Block *next; u64 key, goods[]; } Block;
static struct { long team, index_mb, phase_ms, work; char phases[32]; const char *input; } job PAGE = {0, 48, 1500, 2000, "lqcbdstu"};
static struct { u64 *words, pages, round, nonces[TURN]; } table PAGE;
static struct { volatile u64 count; } published PAGE;
static struct { u64 end, nonce; } phase PAGE;
static struct { Block **results; u64 count, sum; } PAGE per[MOST];
static struct { pthread_mutex_t lock; Block *top; u64 count, sum; } *bins;
static struct { pthread_mutex_t lock; FILE *file; u64 count; } tally PAGE;

static int has_time(void) { return now_ns(CLOCK_MONOTONIC) < phase.end; }

static void in_team(void *(*work)(void *)) {
  static pthread_t threads[MOST];
  pthread_attr_t small;
  pthread_attr_init(&small), pthread_attr_setstacksize(&small, 1 << 17);
  for (long t = 0; t < job.team; t++) KEEP("as-linux", !pthread_create(threads + t, &small, work, (void *)t), "create");
  for (long t = 0; t < job.team; t++) { void *got; KEEP("locks", !pthread_join(threads[t], &got) && got == (void *)t, "join"); }
}

static Block *pack(u64 key, int goods) {
  Block *block = malloc(sizeof *block + goods * 8);
  block->key = key;
  for (int i = 0; i < goods; i++) block->goods[i] = (key ^ phase.nonce) * (i + 1);
  return block;
}
static u64 unpack(const Block *block, int goods, u64 nonce) {
  for (int i = 0; i < goods; i++) CHECK(block->goods[i] == (block->key ^ nonce) * (i + 1), "word %d of block %p is %lx", i, block, block->goods[i]);
  return block->key;
}

/* The index is made anew once in TURN rounds. In each of the others, a band of it is rewritten. A page's first word is for `publish`. */
static u64 band_of(u64 page) { return page * TURN / table.pages; }
static u64 word_at(u64 i) { u64 band = band_of(i / 512); return table.nonces[band <= table.round % TURN ? band : 0] * (i + 1); }

static void read_input(void) {
  static u64 piece[INPUT_WORDS / 8];
  int in = open(job.input, O_RDONLY);
  for (u64 at = 0; at < INPUT_WORDS; at += INPUT_WORDS / 8) {
    KEEP("files", read(in, piece, sizeof piece) == sizeof piece, "read at word %lu", at);
    for (u64 i = 0; i < INPUT_WORDS / 8; i++) KEEP("files", piece[i] == (at + i) * 0x10001, "input word %lu is %lx", at + i, piece[i]);
  }
  close(in);
}

static void load(void) {
  table.round += !!table.words;
  u64 band = table.round % TURN;
  if (!band) free(table.words), table.words = aligned_alloc(4096, job.index_mb << 20), table.pages = job.index_mb << 8, published.count = 0;
  table.nonces[band] = phase.nonce;
  for (u64 page = 0; page < table.pages; page++)
    for (u64 i = page * 512; (!band || band_of(page) == band) && i < page * 512 + 512; i++)
      if (i % 512 || !band) table.words[i] = i % 512 ? word_at(i) : 0;
  read_input();
  while (has_time()) usleep(10000);
}

/* One thread stores to the index while it is being copied. Whoever sees the count must see the stores before it. */
static volatile u64 *mark(u64 count) { return &table.words[mix(count) % table.pages * 512]; }
static void publish(void) { u64 count = published.count + 1; *mark(count) = count, published.count = count; }
static void check_published(void) {
  u64 count = published.count, earlier = count - rnd() % (count + 1);
  KEEP("order", *mark(count) >= count && *mark(earlier) >= earlier, "store %lu or %lu is not there", count, earlier);
}

static void *query(void *a) {
  long t = (long)a;
  u64 most = RESULTS / job.team, count = 0, sum = 0;
  Block **results = malloc(most * sizeof *results);
  rs = phase.nonce + t;
  for (u64 batch = 0; !batch || has_time(); batch++) {
    u64 key = 0;
    for (int n = 0; n < 64; n++) {
      u64 draw = rnd(), i = (draw % 10 ? draw : mix(draw % 100)) / 16 % (table.pages * 512) | 1;
      CHECK(table.words[i] == word_at(i), "word %lu of the index is %lx in round %lu", i, table.words[i], table.round);
      key += table.words[i];
      for (long w = 0; w < job.work; w++) key = key * 6364136223846793005 + 1, ({ __asm__ volatile("" : "+r"(key)); });
      if (n % 8 == 0 && count < most) results[count++] = pack(key, 1 + key % 12), sum += key;
    }
    if (batch % 32 == 0) t ? check_published() : publish();
  }
  per[t].results = results, per[t].count = count, per[t].sum = sum;
  return a;
}

static u64 results_nonce;
static void query_all(void) { results_nonce = phase.nonce, in_team(query); }

static void collect(void) {
  for (long t = 0; t < job.team; t++) {
    for (u64 i = 0; i < per[t].count; i++) {
      Block *block = per[t].results[i];
      per[t].sum -= unpack(block, 1 + block->key % 12, results_nonce);
      if (phase.nonce & 2) block->key = 0;
      free(block);
    }
    CHECK(!per[t].sum, "thread %ld's results are off by %lx", t, per[t].sum);
    free(per[t].results), per[t].results = 0, per[t].count = 0;
  }
}

static void *fill(void *a) {
  u64 count = 0, sum = 0;
  rs = phase.nonce + (long)a;
  for (; count < CHUNKS / job.team && (count % 16 || has_time()); count++) {
    Block *block = pack(rnd(), GOODS);
    __auto_type bin = bins + (phase.nonce & 2 ? rnd() % BINS : rnd() % (1 + rnd() % BINS));
    sum += block->key;
    pthread_mutex_lock(&bin->lock);
    block->next = bin->top, bin->top = block, bin->count++, bin->sum += block->key;
    pthread_mutex_unlock(&bin->lock);
  }
  __sync_fetch_and_add(&bins[BINS].count, count), __sync_fetch_and_add(&bins[BINS].sum, sum);
  return a;
}

static u64 chunks_nonce;
static void fill_all(void) { chunks_nonce = phase.nonce, in_team(fill); }

static void *drain(void *a) {
  u64 copy[GOODS + 2];
  for (long at = (long)a; at < BINS; at += job.team) {
    u64 count = 0, sum = 0;
    for (Block *block = bins[at].top, *next; block; block = next, count++) {
      next = block->next;
      sum += unpack(phase.nonce & 2 ? memcpy(copy, block, sizeof copy) : block, GOODS, chunks_nonce);
      if (phase.nonce & 4 && count % 64 == 63) block->goods[0] = 0;
      free(block);
    }
    KEEP("locks", count == bins[at].count && sum == bins[at].sum, "bin %ld has %lu chunks of %lu", at, count, bins[at].count);
  }
  return a;
}

static void drain_all(void) {
  in_team(drain);
  for (int at = 0; at < BINS; at++) bins[BINS].count -= bins[at].count, bins[BINS].sum -= bins[at].sum, bins[at].top = 0, bins[at].count = bins[at].sum = 0;
  KEEP("locks", !bins[BINS].count && !bins[BINS].sum, "%ld chunks are in no bin", bins[BINS].count);
}

/* A section that is too long for a visit. */
static void *report(void *a) {
  u64 key = phase.nonce;
  while (has_time()) {
    for (long w = 0; w < job.work * 500; w++) key = key * 6364136223846793005 + 1, ({ __asm__ volatile("" : "+r"(key)); });
    pthread_mutex_lock(&tally.lock);
    for (int i = 0; i < 40; i++, tally.count++) fprintf(tally.file, "%lu %lx %.3f\n", tally.count, phase.nonce, i / 7.);
    pthread_mutex_unlock(&tally.lock);
  }
  return a;
}

static void report_all(void) {
  u64 lines = 0, count, nonce;
  KEEP("files", tally.file = fopen("report", "w+"), "report");
  tally.count = 0, in_team(report), rewind(tally.file);
  for (; fscanf(tally.file, "%lu %lx %*f", &count, &nonce) == 2; lines++) KEEP("files", count == lines && nonce == phase.nonce, "line %lu says %lu", lines, count);
  KEEP("files", lines == tally.count && !fclose(tally.file), "%lu lines of %lu", lines, tally.count);
}

static void *brief(void *a) { per[(long)a].sum += phase.nonce; return a; }
static void turn_over(void) {
  u64 teams = 0;
  for (phase.end -= job.phase_ms * 700000; has_time(); teams++) in_team(brief);
  for (long t = 0; t < job.team; t++) { CHECK(per[t].sum == teams * phase.nonce, "thread %ld did not run once in each team", t); per[t].sum = 0; }
}

/* A sparse mapping is discarded or unmapped as a whole, and must then be zeroes everywhere. */
enum { SPARSE_BYTES = 160 << 20, STRIDE = (1 << 18) / 8 };
static u64 *sparse;
static void *touch(void *a) {
  for (u64 i = (long)a * STRIDE; i < SPARSE_BYTES / 8; i += job.team * STRIDE) { CHECK(!sparse[i], "word %lu has outlived its discard", i); sparse[i] = phase.nonce + i; }
  return a;
}
static void unmap(void) {
  if (!sparse || phase.nonce & 2) sparse = mmap(sparse, SPARSE_BYTES, 3, MAP_PRIVATE | MAP_ANONYMOUS | (sparse ? MAP_FIXED : 0), -1, 0), madvise(sparse, SPARSE_BYTES, MADV_NOHUGEPAGE);
  else KEEP("as-linux", !madvise(sparse, SPARSE_BYTES, MADV_DONTNEED), "madvise");
  in_team(touch);
  for (u64 i = 0; i < SPARSE_BYTES / 8; i += 3 * STRIDE) CHECK(sparse[i] == phase.nonce + i, "word %lu is %lx", i, sparse[i]);
}

int main(int argc, char **argv) {
  static void (*const PHASES[128])(void) = {['l'] = load, ['q'] = query_all, ['c'] = collect, ['b'] = fill_all, ['d'] = drain_all, ['s'] = report_all, ['t'] = turn_over, ['u'] = unmap};
  job.team = atol(argv[2]), job.input = argv[3];
#define OPTION(name) sscanf(argv[i], #name "=%ld", &job.name)
  for (int i = 4; i < argc; i++) KEEP("as-linux", OPTION(index_mb) || OPTION(phase_ms) || OPTION(work) || sscanf(argv[i], "phases=%31s", job.phases), "%s", argv[i]);
  bins = memset(aligned_alloc(64, (BINS + 1) * sizeof *bins), 0, (BINS + 1) * sizeof *bins);
  for (u64 at = 0; !should_stop(argv[1]); at++) {
    phase.nonce = fresh(), phase.end = now_ns(CLOCK_MONOTONIC) + job.phase_ms * 1000000;
    PHASES[(int)job.phases[at % strlen(job.phases)]]();
    emit(phase.nonce);
  }
  emit_end();
}
