//! Which signals are crashes.

/// Those that make Linux dump a core.
const CRASHES: [(i32, &str); 10] = [
    (3, "SIGQUIT"),
    (4, "SIGILL"),
    (5, "SIGTRAP"),
    (6, "SIGABRT"),
    (7, "SIGBUS"),
    (8, "SIGFPE"),
    (11, "SIGSEGV"),
    (24, "SIGXCPU"),
    (25, "SIGXFSZ"),
    (31, "SIGSYS"),
];

/// `None` for a signal that is no crash.
pub fn name_of_crash(signal: i32) -> Option<&'static str> {
    CRASHES.iter().find(|it| it.0 == signal).map(|it| it.1)
}
