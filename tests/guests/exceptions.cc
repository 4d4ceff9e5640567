// Exceptions unwind in many threads at once, cross between them, and meet cancellation.
// linkages: pie static
#include "guest.h"
#include <atomic>
#include <future>
#include <iostream>
#include <stdexcept>

static std::atomic<int> destroyed;

struct Counted {
    ~Counted() { destroyed++; }
};

[[gnu::noinline]] static void throw_from_depth(int depth, const std::string &message) {
    Counted counted;
    if (depth == 0) throw std::runtime_error(message);
    if (depth > 0) throw_from_depth(depth - 1, message);
}

static void throw_and_catch(long index) {
    REPEAT(20) {
        try {
            throw_from_depth(4, std::to_string(index));
        } catch (const std::exception &error) {
            sleep_ns(MS / 2);
            CHECK_EQ(std::stol(error.what()), index);
        }
    }
}

static void all_unwind_at_once() {
    in_parallel(throw_and_catch);
    CHECK_EQ(destroyed.exchange(0), THREADS * 20 * 5);
}

static void a_future_carries_one_home() {
    try {
        std::async(std::launch::async, throw_from_depth, 0, "from a worker").get();
    } catch (const std::runtime_error &error) {
        std::cout << "caught " << error.what() << std::endl;
    }
    CHECK_EQ(destroyed.exchange(0), 1);
}

static void sleep_with_an_object() {
    Counted counted;
    sleep(1000);
}

// The unwinder has to walk through the signal frame that brought the request.
static void cancellation_runs_destructors() {
    pthread_t thread = start(sleep_with_an_object);
    sleep_ns(10 * MS);
    OK(pthread_cancel(thread));
    CHECK_EQ(join(thread), PTHREAD_CANCELED);
    CHECK_EQ(destroyed.exchange(0), 1);
}

int main() {
    RUN(all_unwind_at_once());
    RUN(everywhere(a_future_carries_one_home));
    RUN(everywhere(cancellation_runs_destructors));
}
