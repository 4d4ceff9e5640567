/* check-contigs GENOME.fa CONTIGS.fa: exits with 0 only if the contigs assemble the genome.
 *
 * Every contig is laid on the genome, on either strand and without gaps, where it has the fewest
 * mismatches. It shares none of the assembler's sequence code, so they cannot share a mistake. */
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "base.h"

enum { SEED = 32 };                       /* bases; the genome is indexed once every SEED */
static const double MAX_DIVERGENCE = .02; /* a contig that differs more fits nowhere */
static const double MAX_MISPLACED = .005; /* of the contigs' bases */
static const double MAX_MISMATCHED = 2e-4;
static const double MIN_COVERED = .85; /* of the genome; copies of a repeat collapse into one */
static const double MAX_DUPLICATION = 1.1;
static const uint64_t MIN_N50 = 1000;

struct sequence {
    char *bases;
    size_t length, capacity;
};

/* Reads the next record over `sequence`; false at the end of the file. */
static bool read_fasta(FILE *file, const char *path, struct sequence *sequence) {
    int c = getc(file);
    if (c == EOF) return false;
    if (c != '>') die("%s: not FASTA", path);
    while (c != EOF && c != '\n') c = getc(file);
    for (sequence->length = 0; (c = getc_unlocked(file)) != EOF && c != '>';) {
        if (c == '\n') continue;
        if (!memchr("ACGT", c, 4)) die("%s: byte %d is not a base", path, c);
        sequence->bases =
            heap_reserve(sequence->bases, &sequence->capacity, sequence->length + 1, 1);
        sequence->bases[sequence->length++] = c;
    }
    ungetc(c, file);
    return true;
}

static FILE *open_fasta(const char *path) {
    FILE *file = fopen(path, "r");
    if (!file) die("%s: %s", path, strerror(errno));
    return file;
}

static void reverse_complement(struct sequence sequence) {
    static const char PARTNER[128] = {['A'] = 'T', ['C'] = 'G', ['G'] = 'C', ['T'] = 'A'};
    for (size_t i = 0, j = sequence.length; i < j--; i++) {
        int left = sequence.bases[i], right = sequence.bases[j];
        sequence.bases[i] = PARTNER[right];
        sequence.bases[j] = PARTNER[left];
    }
}

struct genome {
    struct sequence sequence;
    const char **seeds; /* sorted by their bases */
    size_t seed_count;
    uint8_t *covered;
};

static int compare_seeds(const void *a, const void *b) {
    return memcmp(*(const char *const *)a, *(const char *const *)b, SEED);
}

static struct genome load_genome(const char *path) {
    struct genome genome = {0};
    FILE *file = open_fasta(path);
    if (!read_fasta(file, path, &genome.sequence) || !genome.sequence.length || getc(file) != EOF)
        die("%s: the genome must be one sequence", path);
    fclose(file);
    genome.covered = heap_zeroed(genome.sequence.length, 1);
    genome.seed_count = genome.sequence.length / SEED;
    genome.seeds = heap_zeroed(genome.seed_count, sizeof *genome.seeds);
    for (size_t i = 0; i < genome.seed_count; i++)
        genome.seeds[i] = genome.sequence.bases + i * SEED;
    qsort(genome.seeds, genome.seed_count, sizeof *genome.seeds, compare_seeds);
    return genome;
}

/* The index of the first seed that is not less than `bases`. */
static size_t first_seed(const struct genome *genome, const char *bases) {
    size_t low = 0, high = genome->seed_count;
    while (low < high) {
        size_t middle = low + (high - low) / 2;
        if (memcmp(genome->seeds[middle], bases, SEED) < 0) low = middle + 1;
        else high = middle;
    }
    return low;
}

struct placement {
    size_t at, mismatches;
    bool found;
};

static void try_placement(const struct genome *genome, struct sequence contig, size_t at,
                          struct placement *best) {
    size_t mismatches = 0;
    for (size_t i = 0; i < contig.length && mismatches < best->mismatches; i++)
        mismatches += contig.bases[i] != genome->sequence.bases[at + i];
    if (mismatches < best->mismatches) *best = (struct placement){at, mismatches, true};
}

/* A right contig meets a seed within its first few; no need to try all of a long one. */
static void place_strand(const struct genome *genome, struct sequence contig,
                         struct placement *best) {
    size_t window = MIN(contig.length, 16 * SEED);
    for (size_t offset = 0; offset + SEED <= window && best->mismatches; offset++) {
        const char *bases = contig.bases + offset;
        for (size_t i = first_seed(genome, bases);
             i < genome->seed_count && !memcmp(genome->seeds[i], bases, SEED); i++) {
            size_t at = genome->seeds[i] - genome->sequence.bases;
            if (at >= offset && at - offset + contig.length <= genome->sequence.length)
                try_placement(genome, contig, at - offset, best);
        }
    }
}

static struct placement place(const struct genome *genome, struct sequence contig) {
    struct placement best = {.mismatches = 1 + contig.length * MAX_DIVERGENCE};
    place_strand(genome, contig, &best);
    reverse_complement(contig);
    place_strand(genome, contig, &best);
    return best;
}

struct score {
    size_t contigs, genome, total, misplaced, mismatches, covered, n50;
};

static int longest_first(const void *a, const void *b) {
    size_t left = *(const size_t *)a, right = *(const size_t *)b;
    return (left < right) - (left > right);
}

static size_t n50(size_t *lengths, size_t count, size_t total) {
    if (count) qsort(lengths, count, sizeof *lengths, longest_first);
    for (size_t i = 0, sum = 0; i < count; i++)
        if (2 * (sum += lengths[i]) >= total) return lengths[i];
    return 0;
}

static struct score score_contigs(const struct genome *genome, const char *path) {
    struct score score = {.genome = genome->sequence.length};
    size_t *lengths = NULL, capacity = 0;
    FILE *file = open_fasta(path);
    for (struct sequence contig = {0}; read_fasta(file, path, &contig);) {
        lengths = heap_reserve(lengths, &capacity, score.contigs + 1, sizeof *lengths);
        lengths[score.contigs++] = contig.length;
        score.total += contig.length;
        struct placement placement = place(genome, contig);
        if (placement.found) {
            score.mismatches += placement.mismatches;
            memset(genome->covered + placement.at, 1, contig.length);
        } else {
            score.misplaced += contig.length;
        }
    }
    fclose(file);
    for (size_t i = 0; i < score.genome; i++) score.covered += genome->covered[i];
    score.n50 = n50(lengths, score.contigs, score.total);
    return score;
}

static const char *fault(struct score score) {
    if (score.misplaced > MAX_MISPLACED * score.total) return "contigs fit nowhere in the genome";
    if (score.mismatches > MAX_MISMATCHED * score.total) return "too many bases are wrong";
    if (score.covered < MIN_COVERED * score.genome) return "too much of the genome is missing";
    if (score.total > MAX_DUPLICATION * score.covered) return "contigs repeat each other";
    if (score.n50 < MIN_N50) return "the contigs are too short";
    return NULL;
}

int main(int argc, char **argv) {
    if (argc != 3) {
        fputs("usage: check-contigs GENOME.fa CONTIGS.fa\n", stderr);
        return 2;
    }
    struct genome genome = load_genome(argv[1]);
    struct score score = score_contigs(&genome, argv[2]);
    printf("contigs=%zu bases=%zu n50=%zu genome_covered=%.2f%% "
           "mismatches=%zu misplaced_bases=%zu\n",
           score.contigs, score.total, score.n50, 100.0 * score.covered / score.genome,
           score.mismatches, score.misplaced);
    fflush(stdout);
    if (fault(score)) die("FAILED: %s", fault(score));
    return 0;
}
