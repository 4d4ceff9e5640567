// Loaded by dlopen.c: a constructor, shared data and thread-local data.
static _Atomic int calls;
static __thread int own_calls = 100;

__attribute__((constructor)) static void construct(void) { calls = 1000; }

int count_call(void) { return ++calls; }

int count_own_call(void) { return ++own_calls; }
