#include "ledger.h"

enum { ACCOUNTS = 16, TRANSFERS_PER_ROUND = 2 };

static struct OWN_PAGE {
    pthread_mutex_t lock;
    uint64_t balance;
} accounts[ACCOUNTS];

// What each teller has paid into each account.
static struct OWN_PAGE { uint64_t paid[ACCOUNTS]; } books[TELLERS];

void open_accounts(void) {
    for (int i = 0; i < ACCOUNTS; i++) pthread_mutex_init(&accounts[i].lock, NULL);
}

void transfer(Teller *teller) {
    for (int i = 0; i < TRANSFERS_PER_ROUND; i++) {
        int to = 1 + draw(teller) % (ACCOUNTS - 1), from = draw(teller) % to;
        uint64_t amount = draw(teller);
        pthread_mutex_lock(&accounts[from].lock);
        accounts[from].balance -= amount;
        books[teller->id].paid[from] -= amount;
        pthread_mutex_lock(&accounts[to].lock);
        accounts[to].balance += amount;
        books[teller->id].paid[to] += amount;
        pthread_mutex_unlock(&accounts[from].lock);
        pthread_mutex_unlock(&accounts[to].lock);
    }
}

uint64_t audit_accounts(void) {
    uint64_t total = 0, digest = 0;
    for (int i = 0; i < ACCOUNTS; i++) {
        uint64_t paid = 0;
        for (int teller = 0; teller < TELLERS; teller++) paid += books[teller].paid[i];
        EXPECT(accounts[i].balance == paid);
        total += paid;
        digest = mix(digest, paid);
    }
    EXPECT(total == 0);
    return digest;
}
