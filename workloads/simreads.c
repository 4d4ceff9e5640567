/* simreads: a deterministic, seedable read simulator.
 *
 *   cc -O2 -o simreads simreads.c
 *   ./simreads -o PREFIX [options]
 *
 * Writes PREFIX.ref.fa (the genome), PREFIX_1.fq and PREFIX_2.fq (paired short
 * reads with substitutions) and PREFIX.long.fa (long reads with substitutions,
 * insertions and deletions). Only integer arithmetic is used, so the same
 * options give the same bytes on every machine. The genome, the short reads and
 * the long reads each have their own random stream: changing the coverage of
 * one kind of read leaves the other files as they were. With -p the short reads
 * go to standard output instead, mates in turn, for data larger than the disk.
 * Each -b batch has other short reads of the same genome, so that many can be
 * made at once.
 */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { KNOT = 10000, FAMILIES = 24, MAX_READ = 1000 };
static const char BASE[] = "ACGT";

static uint64_t seed = 1, genome_len = 1000000, short_cov = 30, long_cov = 0;
static uint64_t read_len = 100, insert = 400, long_len = 10000;
static uint64_t short_err_ppm = 5000, long_err_ppm = 80000, repeat_pct = 5, batch = 0;
static uint8_t *genome; /* one base, 0 to 3, per byte */
static uint8_t *knots;  /* relative depth, 40 to 160, every KNOT bases */
static uint64_t state;
static int piped;

static uint64_t rnd(void) { /* splitmix64 */
    uint64_t z = state += 0x9e3779b97f4a7c15ULL;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9ULL;
    z = (z ^ (z >> 27)) * 0x94d049bb133111ebULL;
    return z ^ (z >> 31);
}

static void start_stream(uint64_t stream) {
    state = seed * 4 + stream;
    state = rnd();
}

static uint64_t below(uint64_t n) { return (uint64_t)(((__uint128_t)rnd() * n) >> 64); }
static uint8_t other_base(uint8_t b) { return (b + 1 + below(3)) & 3; }

/* Bell-shaped around mean, never further from it than spread. */
static uint64_t around(uint64_t mean, uint64_t spread) {
    uint64_t sum = 0;
    for (int i = 0; i < 4; i++) sum += below(2 * spread + 1);
    return mean - spread + sum / 4;
}

static void die(const char *what) {
    perror(what);
    exit(1);
}

static void *alloc(size_t n) {
    void *p = malloc(n);
    if (!p) die("malloc");
    return p;
}

static FILE *create(const char *prefix, const char *suffix) {
    char path[4096];
    snprintf(path, sizeof path, "%s%s", prefix, suffix);
    FILE *f = fopen(path, "w");
    if (!f) die(path);
    return f;
}

static void finish(FILE *f) {
    if (ferror(f) || fclose(f)) die("write");
}

/* Base i of the stretch [at, at + len), read along either strand. */
static uint8_t base_at(uint64_t at, uint64_t len, int reverse, uint64_t i) {
    return reverse ? 3 - genome[at + len - 1 - i] : genome[at + i];
}

/* Random bases, overwritten by repeats: copies of a few 150 to 3,000 base
 * families (0 to 3% diverged, either strand) and short tandem arrays. */
static void make_genome(void) {
    uint64_t from[FAMILIES], len[FAMILIES];
    uint8_t copy[3000];
    start_stream(0);
    genome = alloc(genome_len);
    for (uint64_t i = 0; i < genome_len; i++) genome[i] = rnd() & 3;
    for (int f = 0; f < FAMILIES; f++) {
        len[f] = 150 + below(f % 4 ? 500 : 2851);
        from[f] = below(genome_len - len[f]);
    }
    for (uint64_t done = 0, n; done < genome_len * repeat_pct / 100; done += n) {
        if (below(10) == 0) {
            uint64_t unit = 2 + below(40);
            n = 60 + below(240);
            for (uint64_t i = 0; i < n; i++) copy[i] = i < unit ? rnd() & 3 : copy[i - unit];
        } else {
            uint64_t f = below(FAMILIES), diverged = below(4);
            int reverse = rnd() & 1;
            n = len[f];
            for (uint64_t i = 0; i < n; i++) {
                copy[i] = base_at(from[f], n, reverse, i);
                if (below(100) < diverged) copy[i] = other_base(copy[i]);
            }
        }
        memcpy(genome + below(genome_len - n), copy, n);
    }
    knots = alloc(genome_len / KNOT + 2);
    for (uint64_t k = 0; k < genome_len / KNOT + 2; k++) knots[k] = 40 + below(121);
}

/* A start for a fragment of len bases; depth is interpolated between knots. */
static uint64_t pick_start(uint64_t len) {
    for (;;) {
        uint64_t at = below(genome_len - len + 1), k = at / KNOT, past = at % KNOT;
        if (below(160 * KNOT) < knots[k] * (KNOT - past) + knots[k + 1] * past) return at;
    }
}

static void write_genome(const char *prefix) {
    FILE *f = create(prefix, ".ref.fa");
    fputs(">genome\n", f);
    for (uint64_t i = 0; i < genome_len; i++) {
        putc_unlocked(BASE[genome[i]], f);
        if (i % 80 == 79 || i + 1 == genome_len) putc_unlocked('\n', f);
    }
    finish(f);
}

/* The error rate rises from half the mean to 1.5 times the mean along a read. */
static void write_short(const char *prefix) {
    FILE *out[2] = {stdout, stdout};
    if (!piped) out[0] = create(prefix, "_1.fq"), out[1] = create(prefix, "_2.fq");
    char seq[MAX_READ + 1] = {0}, qual[MAX_READ + 1] = {0};
    uint64_t threshold[MAX_READ];
    for (uint64_t i = 0; i < read_len; i++)
        threshold[i] = (short_err_ppm << 32) / 1000000 * (read_len + 2 * i) / (2 * read_len);
    start_stream(1 + (batch << 40));
    for (uint64_t n = 0; n < genome_len * short_cov / (2 * read_len); n++) {
        uint64_t len = around(insert, insert / 4);
        if (len < read_len) len = read_len;
        uint64_t at = pick_start(len);
        int strand = rnd() & 1;
        for (int mate = 0; mate < 2; mate++) {
            for (uint64_t i = 0; i < read_len; i++) {
                uint64_t r = rnd();
                uint8_t b = base_at(at, len, strand ^ mate, i);
                int wrong = (r >> 32) < threshold[i];
                seq[i] = BASE[wrong ? other_base(b) : b];
                qual[i] = 33 + (wrong ? 8 + (r & 15) : 33 + (r & 7));
            }
            fprintf(out[mate], "@r%llu/%d\n%s\n+\n%s\n", (unsigned long long)n, mate + 1, seq, qual);
        }
    }
    finish(out[0]);
    if (!piped) finish(out[1]);
}

/* Errors are one third each deletions, insertions and substitutions. */
static void write_long(const char *prefix) {
    FILE *f = create(prefix, ".long.fa");
    start_stream(2);
    for (uint64_t done = 0, n = 0; done < genome_len * long_cov; n++) {
        uint64_t len = around(long_len, long_len * 9 / 10), at = pick_start(len);
        int reverse = rnd() & 1;
        fprintf(f, ">l%llu\n", (unsigned long long)n);
        for (uint64_t i = 0; i < len; i++) {
            uint8_t b = base_at(at, len, reverse, i);
            if (below(1000000) < long_err_ppm) {
                uint64_t kind = below(3);
                if (kind == 0) continue;
                if (kind == 1) putc_unlocked(BASE[rnd() & 3], f);
                else b = other_base(b);
            }
            putc_unlocked(BASE[b], f);
        }
        putc_unlocked('\n', f);
        done += len;
    }
    finish(f);
}

static void usage(void) {
    fputs("usage: simreads -o PREFIX [options]   (whole numbers; k and m suffixes allowed)\n"
          "  -s seed (1)                   -g genome length, at least 10k (1m)\n"
          "  -r repeats, percent (5)          -p short reads to standard output\n"
          "  -c short coverage (30; 0: none)  -l read length, at most 1000 (100)\n"
          "  -i insert size (400)             -e short errors per million bases (5000)\n"
          "  -C long coverage (0: none)       -L mean length, at most half the genome (10k)\n"
          "  -E long errors per million bases (80000)          -b batch of short reads (0)\n", stderr);
    exit(2);
}

static uint64_t number(const char *s) {
    char *end;
    uint64_t n = strtoull(s, &end, 10);
    if (*s < '0' || *s > '9') usage();
    if (*end == 'k') n *= 1000, end++;
    else if (*end == 'm') n *= 1000000, end++;
    if (*end) usage();
    return n;
}

int main(int argc, char **argv) {
    const char *prefix = NULL;
    for (int c; (c = getopt(argc, argv, "pb:o:s:g:r:c:l:i:e:C:L:E:")) != -1;) {
        switch (c) {
        case 'p': piped = 1; break;
        case 'b': batch = number(optarg); break;
        case 'o': prefix = optarg; break;
        case 's': seed = number(optarg); break;
        case 'g': genome_len = number(optarg); break;
        case 'r': repeat_pct = number(optarg); break;
        case 'c': short_cov = number(optarg); break;
        case 'l': read_len = number(optarg); break;
        case 'i': insert = number(optarg); break;
        case 'e': short_err_ppm = number(optarg); break;
        case 'C': long_cov = number(optarg); break;
        case 'L': long_len = number(optarg); break;
        case 'E': long_err_ppm = number(optarg); break;
        default: usage();
        }
    }
    if (!prefix || optind != argc || genome_len < 10000 || repeat_pct > 100 || !read_len ||
        read_len > MAX_READ || insert > genome_len / 2 || short_err_ppm > 500000 ||
        long_err_ppm > 500000 || (long_cov && (!long_len || long_len > genome_len / 2)))
        usage();
    make_genome();
    write_genome(prefix);
    if (short_cov) write_short(prefix);
    if (long_cov) write_long(prefix);
    return 0;
}
