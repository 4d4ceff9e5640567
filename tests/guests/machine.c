// Prints the size of the machine by every means that programs use, each asked from a new thread.
// compare: no
#include "guest.h"
#include <glob.h>
#include <sys/sysinfo.h>

static long affinity(void) {
    cpu_set_t cpus;
    OK(sched_getaffinity(0, sizeof cpus, &cpus));
    return CPU_COUNT(&cpus);
}

static long online(void) { return sysconf(_SC_NPROCESSORS_ONLN); }

static long configured(void) { return sysconf(_SC_NPROCESSORS_CONF); }

static FILE *open_text(const char *path) { return fdopen(MUST(open(path, O_RDONLY)), "r"); }

static long cpuinfo(void) {
    FILE *file = open_text("/proc/cpuinfo");
    char line[8192];
    long count = 0;
    while (fgets(line, sizeof line, file)) count += !strncmp(line, "processor\t", 10);
    return count;
}

// The file reads "0-5", or just "0".
static long cpu_list(const char *path) {
    long last = 0;
    return fscanf(open_text(path), "0-%ld", &last) == 1 ? last + 1 : 1;
}

static long sys_online(void) { return cpu_list("/sys/devices/system/cpu/online"); }

static long sys_possible(void) { return cpu_list("/sys/devices/system/cpu/possible"); }

// As libnuma counts them.
static long numa_nodes(void) {
    glob_t nodes;
    OK(glob("/sys/devices/system/node/node[0-9]*", 0, NULL, &nodes));
    CHECK_EQ(nodes.gl_pathc, 1);
    return cpu_list("/sys/devices/system/cpu/cpu0/node0/cpulist");
}

static long numa_meminfo(void) {
    long total;
    FILE *file = open_text("/sys/devices/system/node/node0/meminfo");
    CHECK_EQ(fscanf(file, "Node 0 MemTotal: %ld kB", &total), 1);
    return total / 1024;
}

static long physical_pages(void) { return sysconf(_SC_PHYS_PAGES) * PAGE / MIB; }

static long meminfo(void) {
    long total, unused;
    CHECK_EQ(fscanf(open_text("/proc/meminfo"), "MemTotal: %ld kB MemFree: %ld", &total, &unused),
             2);
    CHECK(unused > 0 && unused <= total);
    return total / 1024;
}

static long system_info(void) {
    struct sysinfo info;
    OK(sysinfo(&info));
    CHECK(info.freeram > 0 && info.freeram <= info.totalram);
    return info.totalram * info.mem_unit / MIB;
}

static void *ask(void *question) { return (void *)((long (*)(void))question)(); }

#define REPORT(unit, question)                                                                     \
    printf("%s %ld by %s\n", unit, (long)join(spawn(ask, question)), #question)

int main(void) {
    REPORT("cpus", affinity);
    REPORT("cpus", online);
    REPORT("cpus", configured);
    REPORT("cpus", cpuinfo);
    REPORT("cpus", sys_online);
    REPORT("cpus", sys_possible);
    REPORT("cpus", numa_nodes);
    REPORT("mib", numa_meminfo);
    REPORT("mib", physical_pages);
    REPORT("mib", meminfo);
    REPORT("mib", system_info);
}
