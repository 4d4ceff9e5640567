// Fills some memory and a file once, and then changes neither. When its input ends, it checks both.
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char memory[4 << 20], file[sizeof memory];

int main(void) {
    FILE *kept = tmpfile();
    memset(memory, 7, sizeof memory);
    if (write(fileno(kept), memory, sizeof memory) != sizeof memory) return 1;
    dprintf(STDOUT_FILENO, "ready\n");
    while (getchar() != EOF) {}
    if (pread(fileno(kept), file, sizeof file, 0) != sizeof file) return 1;
    for (size_t i = 0; i < sizeof memory; i++)
        if (memory[i] != 7 || file[i] != 7) return 1;
    dprintf(STDOUT_FILENO, "agreed\n");
}
