// A library that one worker loads in mid-run works in threads that were already running.
// linkages: pie no-pie musl
// library: libraries/plugin.c
#include "guest.h"
#include <dlfcn.h>

static const char *path;
static pthread_barrier_t barrier;
static void *plugin;

static void *open_library(const char *name, int flags) {
    void *library = dlopen(name, flags);
    if (!library) FAIL("%s", dlerror());
    return library;
}

static int call(const char *name) { return ((int (*)(void))dlsym(plugin, name))(); }

static void one_loads_and_all_call(long index) {
    if (index == 2) plugin = open_library(path, RTLD_LAZY);
    pthread_barrier_wait(&barrier);
    for (int i = 1; i <= 10; i++) {
        CHECK_EQ(call("count_own_call"), 100 + i);
        call("count_call");
    }
    pthread_barrier_wait(&barrier);
    if (index != 3) return;
    CHECK_EQ(call("count_call"), 1000 + 10 * THREADS + 1);
    OK(dlclose(plugin));
}

// musl never unloads a library, and has no separate one for mathematics.
#ifdef __GLIBC__
static void all_load_and_unload(long index) {
    REPEAT(3) {
        void *maths = open_library("libm.so.6", RTLD_NOW);
        CHECK(((double (*)(double))dlsym(maths, "exp2"))(index) == 1 << index);
        OK(dlclose(maths));
    }
}
#endif

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    path = argv[1];
    OK(pthread_barrier_init(&barrier, NULL, THREADS));
    RUN(in_parallel(one_loads_and_all_call));
    CHECK_EQ(dlopen("./absent.so", RTLD_NOW), NULL);
#ifdef __GLIBC__
    // Loaded afresh, it starts from its file again.
    RUN(in_parallel(one_loads_and_all_call));
    RUN(in_parallel(all_load_and_unload));
#endif
}
