// Threads that share a descriptor never read or write the same part of the file twice.
#include "guest.h"

#define EACH 100
#define RECORDS (THREADS * EACH)

static int fd;
static atomic_int times_read[RECORDS];

static void write_records(int to, long index) {
    for (long record = index * EACH; record < (index + 1) * EACH; record++)
        CHECK_EQ(write(to, &record, sizeof record), sizeof record);
}

static void write_to_shared(long index) { write_records(fd, index); }

static void append_to_own(long index) {
    write_records(MUST(open("log", O_WRONLY | O_APPEND)), index);
}

// Each writer's records must come in the order in which it wrote them.
static void read_records(long index) {
    long record, latest[THREADS] = {0};
    (void)index;
    while (MUST(read(fd, &record, sizeof record)) > 0) {
        CHECK(record < RECORDS && record >= latest[record / EACH]);
        latest[record / EACH] = record;
        times_read[record]++;
    }
}

static void each_record_once(void (*writer)(long)) {
    fd = create_file("log");
    in_parallel(writer);
    CHECK_EQ(lseek(fd, 0, SEEK_END), RECORDS * sizeof(long));
    OK(lseek(fd, 0, SEEK_SET));
    in_parallel(read_records);
    for (int i = 0; i < RECORDS; i++) CHECK_EQ(atomic_exchange(&times_read[i], 0), 1);
}

int main(void) {
    RUN(each_record_once(write_to_shared));
    RUN(each_record_once(append_to_own));
}
