// The C++ library's threads, waits and streams, used as an ordinary program would.
// flags: -std=c++20
#include "guest.h"
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>
#include <map>
#include <thread>
#include <vector>

using namespace std::chrono_literals;

template <typename Body> static void run_threads(Body body) {
    std::vector<std::jthread> threads;
    for (int index = 0; index < THREADS; index++) threads.emplace_back(body, index);
}

static void streams_and_containers() {
    std::filesystem::create_directories("parts/words");
    run_threads([](int index) {
        std::ofstream part("parts/words/" + std::to_string(index));
        for (int i = 0; i < 100; i++) part << "word" << i * (index + 1) % 8 << '\n';
    });

    std::mutex mutex;
    std::map<std::string, int> counts;
    run_threads([&](int index) {
        std::ifstream part("parts/words/" + std::to_string(index));
        for (std::string word; part >> word;) {
            std::scoped_lock lock(mutex);
            counts[word]++;
        }
    });
    for (const auto &[word, count] : counts) std::cout << word << ' ' << count << '\n';
    CHECK_EQ(std::filesystem::remove_all("parts"), THREADS + 2);
}

static std::atomic<int> constructed, destroyed;

struct Counted {
    Counted() {
        std::this_thread::sleep_for(2ms);
        constructed++;
    }
    ~Counted() { destroyed++; }
};

static void statics_and_thread_locals() {
    run_threads([](int) {
        static Counted once;
        CHECK(constructed > 0);
        thread_local Counted each;
    });
    CHECK(constructed == THREADS + 1 && destroyed == THREADS);
}

// How a main thread keeps an eye on its jobs.
static void futures_are_polled() {
    std::promise<int> go;
    auto half = go.get_future();
    auto job = std::async(std::launch::async, [&] { return 2 * half.get(); });
    REPEAT(10) CHECK(job.wait_for(1ms) == std::future_status::timeout);
    go.set_value(21);
    while (job.wait_for(1ms) != std::future_status::ready) continue;
    CHECK_EQ(job.get(), 42);
}

static void waits_time_out() {
    std::mutex mutex;
    std::condition_variable never;
    run_threads([&](int) {
        std::unique_lock lock(mutex);
        auto deadline = std::chrono::steady_clock::now() + 10ms;
        CHECK(!never.wait_until(lock, deadline, [] { return false; }));
        CHECK(std::chrono::steady_clock::now() >= deadline);
    });
}

int main() {
    RUN(streams_and_containers());
    RUN(statics_and_thread_locals());
    RUN(futures_are_polled());
    RUN(waits_time_out());
}
