// The ledger shows the notary its last receipt, and gets a new one. It hangs up now and then, and
// falls silent for a time, so that a rollback may find a connection that is used, idle or closed.
#include "ledger.h"
#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <unistd.h>

enum { LONGEST_SILENCE_ROUNDS = 48 };

static struct OWN_PAGE {
    int fd; // 0 if it is closed
    uint64_t receipt, silent_rounds;
} line;

static void dial(int port) {
    struct sockaddr_in to = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {0}};
    EXPECT((line.fd = socket(AF_INET, SOCK_STREAM, 0)) > 0);
    EXPECT(connect(line.fd, (struct sockaddr *)&to, sizeof to) == 0 || errno == ECONNRESET);
}

static void hang_up(void) {
    EXPECT(close(line.fd) == 0);
    line.fd = 0;
}

static bool trade_receipts(void) {
    ssize_t size = send(line.fd, &line.receipt, 8, MSG_NOSIGNAL);
    if (size == 8) size = read(line.fd, &line.receipt, 8);
    // A connection that is lost must not look as if it had come to its end.
    EXPECT(size == 8 || (size < 0 && (errno == ECONNRESET || errno == EPIPE)));
    return size == 8;
}

void call_notary(int port, uint64_t secret) {
    if (line.silent_rounds) return (void)line.silent_rounds--;
    if (!line.fd) dial(port);
    while (!trade_receipts()) {
        // After a rollback, the same line would be left out.
        dprintf(STDERR_FILENO, "ledger reset %llx\n", __builtin_ia32_rdtsc());
        hang_up();
        dial(port);
    }
    if (mix(secret, 1) % 4 == 0) hang_up();
    if (mix(secret, 2) % 16 == 0) line.silent_rounds = mix(secret, 3) % LONGEST_SILENCE_ROUNDS;
}
