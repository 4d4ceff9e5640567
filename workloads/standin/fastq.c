/* Workers read a regular file themselves, a piece each. A pipe has only one end, so the main
 * thread reads it and queues the pieces for parsing. */
#include "fastq.h"

#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "pool.h"
#include "progress.h"

enum {
    MAX_RECORD = 4096,
    LOOKAHEAD = 2 * MAX_RECORD, /* holds a whole record wherever it starts */
    MIN_PIECE = 128 << 10,
    MAX_PIECE = 4 << 20,
    PIPE_PIECE = 1 << 20,
};

struct text {
    const char *at, *end;
};

static size_t text_length(struct text text) { return text.end - text.at; }
static bool starts_with(struct text text, char c) { return text.at < text.end && *text.at == c; }

static struct text take_line(struct text *text) {
    const char *newline = memchr(text->at, '\n', text_length(*text));
    struct text line = {text->at, newline ? newline : text->end};
    text->at = newline ? newline + 1 : text->end;
    if (line.at < line.end && line.end[-1] == '\r') line.end--;
    return line;
}

/* The first record that starts after `text.at`. A quality line may start with '@' too, but is
 * never two lines before a '+'. */
static const char *next_record(struct text text, bool ends_input, const char *path) {
    for (take_line(&text); text.at < text.end; take_line(&text)) {
        struct text rest = text;
        if (!starts_with(take_line(&rest), '@')) continue;
        take_line(&rest);
        if (starts_with(rest, '+')) return text.at;
    }
    if (!ends_input) die("%s: not FASTQ, or a record of over %d bytes", path, MAX_RECORD);
    return text.end;
}

struct record {
    struct text bases, qualities;
};

static struct record take_record(struct text *text, const char *path) {
    struct text name = take_line(text), bases = take_line(text);
    struct text plus = take_line(text), qualities = take_line(text);
    if (!starts_with(name, '@') || !starts_with(plus, '+') ||
        text_length(bases) != text_length(qualities))
        die("%s: malformed FASTQ record", path);
    if (text_length(bases) > MAX_READ) die("%s: a read of over %d bases", path, MAX_READ);
    return (struct record){bases, qualities};
}

/* An unknown base becomes an A of quality 0, which correction may change for nothing. */
static call encode(unsigned char letter, unsigned char quality) {
    static const uint8_t BASE_PLUS_ONE[256] = {
        ['A'] = 1, ['C'] = 2, ['G'] = 3, ['T'] = 4, ['a'] = 1, ['c'] = 2, ['g'] = 3, ['t'] = 4};
    if (!BASE_PLUS_ONE[letter]) return make_call(0, 0);
    return make_call(BASE_PLUS_ONE[letter] - 1, MIN(MAX(quality - '!', 0), MAX_QUALITY));
}

static struct read_block parse(struct text text, const char *path) {
    struct read_block block = {0};
    for (struct text rest = text; rest.at < rest.end; block.count++)
        block.bases += text_length(take_record(&rest, path).bases);
    if (!block.count) return block;

    block.starts = heap_alloc((block.count + 1) * sizeof *block.starts + block.bases);
    block.calls = (call *)(block.starts + block.count + 1);
    call *out = block.calls;
    for (uint32_t i = 0; i < block.count; i++) {
        struct record record = take_record(&text, path);
        block.starts[i] = out - block.calls;
        for (size_t j = 0; j < text_length(record.bases); j++)
            *out++ = encode(record.bases.at[j], record.qualities.at[j]);
    }
    block.starts[block.count] = block.bases;
    progress_add(&(struct tally){.reads = block.count, .bases = block.bases});
    return block;
}

/* Reads `wanted` bytes, or up to the end. A negative offset means the descriptor's own. */
static size_t read_fully(int fd, char *buffer, size_t wanted, off_t offset, const char *path) {
    size_t done = 0;
    while (done < wanted) {
        ssize_t got = offset < 0 ? read(fd, buffer + done, wanted - done)
                                 : pread(fd, buffer + done, wanted - done, offset + done);
        if (got == 0) break;
        if (got > 0) done += got;
        else if (errno != EINTR) die("%s: %s", path, strerror(errno));
    }
    return done;
}

struct file {
    const char *path;
    int fd;
    uint64_t piece_bytes;
    struct read_block *blocks;
};

/* Both neighbours of a boundary move it to the same record, so every record is parsed once. */
static void load_file_pieces(void *context, uint64_t begin, uint64_t end) {
    const struct file file = *(struct file *)context;
    size_t wanted = file.piece_bytes + LOOKAHEAD;
    char *buffer = heap_alloc(wanted);
    for (uint64_t piece = begin; piece < end; piece++) {
        size_t got = read_fully(file.fd, buffer, wanted, piece * file.piece_bytes, file.path);
        struct text own = {buffer, buffer + got};
        struct text next = {buffer + MIN(got, file.piece_bytes), buffer + got};
        if (piece > 0) own.at = next_record(own, got < wanted, file.path);
        own.end = next_record(next, got < wanted, file.path);
        file.blocks[piece] = parse(own, file.path);
    }
    heap_free(buffer);
}

static void load_file(struct read_set *reads, int fd, uint64_t size, const char *path) {
    uint64_t piece_bytes = MIN(MAX(size / (4 * pool_threads()), MIN_PIECE), MAX_PIECE);
    uint64_t pieces = howmany(size, piece_bytes);
    struct file file = {path, fd, piece_bytes, heap_zeroed(pieces, sizeof *file.blocks)};
    pool_run(load_file_pieces, &file, pieces, 1);
    for (uint64_t i = 0; i < pieces; i++) reads_append(reads, file.blocks[i]);
    heap_free(file.blocks);
}

struct pipe_piece {
    const char *path;
    char *buffer;
    size_t length;
    struct read_block block;
    struct pipe_piece *next;
};

static void parse_pipe_piece(void *context, uint64_t begin, uint64_t end) {
    (void)begin, (void)end;
    struct pipe_piece *piece = context;
    piece->block = parse((struct text){piece->buffer, piece->buffer + piece->length}, piece->path);
    heap_free(piece->buffer);
}

static void load_pipe(struct read_set *reads, int fd, const char *path) {
    struct pipe_piece *first = NULL, **link = &first;
    char carry[LOOKAHEAD];
    size_t carried = 0;
    for (bool more = true; more; link = &(*link)->next) {
        char *buffer = memcpy(heap_alloc(PIPE_PIECE), carry, carried);
        size_t got = carried + read_fully(fd, buffer + carried, PIPE_PIECE - carried, -1, path);
        const char *end = buffer + got, *cut = end;
        more = got == PIPE_PIECE;
        if (more) cut = next_record((struct text){end - LOOKAHEAD, end}, false, path);
        memcpy(carry, cut, carried = end - cut);
        *link = heap_alloc(sizeof **link);
        **link = (struct pipe_piece){.path = path, .buffer = buffer, .length = cut - buffer};
        pool_submit(parse_pipe_piece, *link, 1, 1);
    }
    pool_wait();
    for (struct pipe_piece *piece = first, *next; piece; piece = next) {
        next = piece->next;
        reads_append(reads, piece->block);
        heap_free(piece);
    }
}

void fastq_load(struct read_set *reads, const char *path) {
    bool standard = strcmp(path, "-") == 0;
    int fd = standard ? STDIN_FILENO : open(path, O_RDONLY);
    struct stat status;
    if (fd < 0 || fstat(fd, &status)) die("%s: %s", path, strerror(errno));
    if (S_ISREG(status.st_mode) && !standard) load_file(reads, fd, status.st_size, path);
    else load_pipe(reads, fd, path);
    if (!standard) close(fd);
}
