// A line is `NUMBER TEXT CHAIN`. The chain is the FNV-1a hash of every line so far, without chains.
// Standard error is told `ledger at NUMBER CHAIN` at once, since it is neither held nor undone.
#include "ledger.h"
#include <fcntl.h>
#include <inttypes.h>
#include <stdarg.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static int journal;
static uint64_t lines, written, chain = FNV_START;

void open_output(void) {
    journal = open("journal", O_WRONLY | O_CREAT | O_EXCL | O_APPEND, 0600);
    EXPECT(journal >= 0);
}

void publish(const char *format, ...) {
    char line[256];
    int size = sprintf(line, "%" PRIu64 " ", lines);
    va_list arguments;
    va_start(arguments, format);
    size += vsprintf(line + size, format, arguments);
    va_end(arguments);
    chain = fnv(chain, line, size);
    size += sprintf(line + size, " %016" PRIx64 "\n", chain);

    struct stat before;
    EXPECT(fstat(journal, &before) == 0 && (uint64_t)before.st_size == written);
    EXPECT(write(journal, line, size) == size);
    EXPECT(write(STDOUT_FILENO, line, size) == size);
    written += size;
    dprintf(STDERR_FILENO, "ledger at %" PRIu64 " %016" PRIx64 "\n", lines++, chain);
}
