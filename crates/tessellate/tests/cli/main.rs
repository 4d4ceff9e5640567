//! The command line, the launcher and the daemon, as a user meets them.

mod bad_input;
mod bank;
mod capacity;
mod control;
mod doctor;
mod failures;
mod file_loans;
mod files;
mod help;
mod host_limits;
mod hosts;
mod hot_pages;
mod latent_damage;
mod launching;
mod lines;
mod live;
mod pid_namespace;
mod placement;
mod recovery;
mod resume;
mod strangers;
mod support;
mod switches;
mod trace;
mod tree;
mod watching;
