// In each round the tellers read the whole file through one offset, so each volume of it must
// come up exactly once. Then one is written anew, which an old copy of the file would not show.
#include "ledger.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

enum { VOLUME = 128 << 10 };

static const char NAME[] = "archive";

static struct OWN_PAGE {
    int fd;
    uint64_t seeds[TELLERS], were_read;
} archive;

// Its seed is odd, and says which volume it is.
static void write_volume(uint64_t volume, uint64_t secret) {
    char *bytes = map(VOLUME);
    fill(bytes, VOLUME, archive.seeds[volume] = (secret * TELLERS + volume) * 2 + 1);
    EXPECT(pwrite(archive.fd, bytes, VOLUME, volume * VOLUME) == VOLUME);
    EXPECT(munmap(bytes, VOLUME) == 0);
}

void open_archive(void) {
    EXPECT((archive.fd = open(NAME, O_RDWR | O_CREAT | O_EXCL, 0600)) >= 0);
    for (int volume = 0; volume < TELLERS; volume++) write_volume(volume, mix(volume, 1));
}

void read_archive(void) {
    uint64_t words[VOLUME / 8];
    EXPECT(read(archive.fd, words, VOLUME) == VOLUME);
    uint64_t volume = words[0] / 2 % TELLERS, bit = 1 << volume;
    EXPECT(is_filled(words, VOLUME, archive.seeds[volume]));
    EXPECT(!(__atomic_fetch_or(&archive.were_read, bit, __ATOMIC_SEQ_CST) & bit));
}

void audit_archive(uint64_t secret) {
    EXPECT(archive.were_read == (1 << TELLERS) - 1);
    EXPECT(lseek(archive.fd, -TELLERS * VOLUME, SEEK_CUR) == 0);
    archive.were_read = 0;
    write_volume(secret % TELLERS, secret);
}

void remove_archive(void) { EXPECT(unlink(NAME) == 0); }
