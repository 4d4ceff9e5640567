#include "ledger.h"
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

static const char USAGE[] = "usage: ledger [OPTION...], in an empty directory\n"
                            "  -r ROUNDS  stop after so many\n"
                            "  -u FILE    stop once this file exists\n"
                            "  -m MIB     the size of the vault [16]\n"
                            "  -k MIB     memory that is written once, and kept until the end [0]\n"
                            "  -p COUNT   pulse threads [0]\n"
                            "  -s         they spin, and make no system call\n"
                            "  -c         they make one system call after another\n"
                            "  -f         fork children that run beside the tellers\n"
                            "  -a         read and rewrite a large file\n"
                            "  -n PORT    talk to a notary on this machine\n";

enum { REST_US = 20000 };

static uint64_t rounds = UINT64_MAX;
static const char *stop_file;
static bool has_clerk, has_archive;
static int notary_port;
static pthread_barrier_t barrier OWN_PAGE;

// Written by each round's auditor.
static struct OWN_PAGE {
    uint64_t rounds_done, secret, time_ns;
    bool stop;
} shared;

static uint64_t fresh_secret(void) {
    uint64_t secret;
    EXPECT(getrandom(&secret, sizeof secret, 0) == sizeof secret);
    return secret;
}

static void audit(uint64_t round) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    uint64_t time_ns = now.tv_sec * 1000000000ull + now.tv_nsec;
    EXPECT(time_ns >= shared.time_ns);
    shared.time_ns = time_ns;

    shared.secret = mix(audit_accounts(), fresh_secret());
    audit_events(round, shared.secret);
    if (has_clerk) audit_clerk(round, shared.secret);
    if (has_archive) audit_archive(shared.secret);
    if (notary_port) call_notary(notary_port, shared.secret);
    publish("round %016" PRIx64, shared.secret);
    shared.rounds_done++;
    shared.stop = shared.rounds_done == rounds || (stop_file && access(stop_file, F_OK) == 0);
    usleep(REST_US);
}

static void *work(void *id) {
    // The teller is on the stack, and this copy in thread-local storage.
    static __thread volatile uint64_t last_random;
    Teller teller = {.id = (intptr_t)id, .random = fresh_secret()};
    open_files(&teller);
    last_random = teller.random;
    for (; !shared.stop; teller.round++) {
        EXPECT(teller.round == shared.rounds_done && teller.random == last_random);
        teller.random ^= shared.secret;
        transfer(&teller);
        visit_vault(&teller);
        change_mapping(&teller);
        change_files(&teller);
        if (has_archive) read_archive();
        trade_signals(&teller);
        pass_baton(&teller);
        last_random = teller.random;
        pthread_barrier_wait(&barrier);
        check_mapping_of((teller.id + 1) % TELLERS);
        if (teller.round % TELLERS == (uint64_t)teller.id) audit(teller.round);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

int main(int argc, char **argv) {
    size_t vault_mib = 16, kept_size = 0;
    int pulses = 0;
    enum pace pace = RESTING;
    for (int option; (option = getopt(argc, argv, "r:u:m:k:p:scfan:")) != -1;) {
        if (option == 'r') rounds = atoll(optarg);
        else if (option == 'u') stop_file = optarg;
        else if (option == 'm') vault_mib = atoll(optarg);
        else if (option == 'k') kept_size = atoll(optarg) << 20;
        else if (option == 'p') pulses = atoi(optarg);
        else if (option == 's') pace = SPINNING;
        else if (option == 'c') pace = CALLING;
        else if (option == 'f') has_clerk = true;
        else if (option == 'a') has_archive = true;
        else if (option == 'n') notary_port = atoi(optarg);
        else return fputs(USAGE, stderr), 2;
    }
    open_output();
    open_accounts();
    open_vault(vault_mib << 20);
    // All else is soon written again, so no other checkpoint would build on an old one for long.
    char *kept = kept_size ? map(kept_size) : NULL;
    if (kept) fill(kept, kept_size, 1);
    if (has_archive) open_archive();
    open_events();
    start_pulses(pulses, pace);

    pthread_t tellers[TELLERS];
    pthread_barrier_init(&barrier, NULL, TELLERS);
    for (intptr_t id = 0; id < TELLERS; id++)
        EXPECT(pthread_create(&tellers[id], NULL, work, (void *)id) == 0);
    for (int id = 0; id < TELLERS; id++) EXPECT(pthread_join(tellers[id], NULL) == 0);
    if (has_clerk) dismiss_clerk();
    if (has_archive) remove_archive();
    audit_vault();
    EXPECT(!kept || is_filled(kept, kept_size, 1));
    list_files();
    publish("end");
}
